#!/usr/bin/env python3
"""Checks the history of a run. It shares no code with BatonDB or its other checkers.

The change feed and the loss exports propose an order of each key's writes. The checker accepts that order only if it explains
every request, answer, receipt, export and restore, and respects real time.
"""

import argparse
import bisect
import itertools
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from history import History, State, Step, convert_rows

BULK_PATHS = ("load", "link")
CLOCK_ERROR_MICROS = 1_000_000


class Checker:
    def __init__(self, history):
        self.history = history
        self.violations = defaultdict(list)
        self.counts = Counter()
        self.failovers = history.events["failover"]
        self.cuts = {f["report"]["epoch"]: {p["partition"]: p["cutPosition"] for p in f["report"]["partitions"]} for f in self.failovers}
        self.steps = {}
        self.append_times = defaultdict(list)
        self.key_name = None

    def require(self, condition, rule, *evidence):
        if not condition:
            self.violations[rule].append((self.key_name, *evidence))

    def find_loss_epoch(self, receipt):
        return next((epoch for epoch, cuts in self.cuts.items()
                     if receipt["epoch"] < epoch and receipt["position"] > cuts[receipt["partition"]]), None)

    def check_all(self):
        for name, key in self.history.keys.items():
            self.key_name = name
            self.check_key(name, key)
        self.key_name = None
        self.check_epochs()
        self.check_feeds()
        self.check_exports()
        self.check_restores()
        self.check_replays()
        return self

    def check_key(self, name, key):
        for write in key.writes:
            if write.receipt and write.path not in BULK_PATHS:
                write.loss_epoch = self.find_loss_epoch(write.receipt)
            self.counts[f"write {write.path} {write.status}" + (" lost" if write.loss_epoch else "")] += 1
        writes = [write for write in key.writes if write.path != "http-same"]
        steps = self.steps[name] = self.build_steps(name[0], key, writes)
        for write in writes:
            if write.status == "ok":
                matches = [s for s in steps if s.operation is write and s.is_lost == bool(write.loss_epoch)]
                self.require(matches, "lost write is not in the export" if write.loss_epoch else "saved write is missing", write)
            if write.path == "http-old-epoch":
                self.require(write.status in ("refused", "unknown"), "old epoch is accepted", write)
            if write.path == "http-repeat" and write.status in ("ok", "failed"):
                first = next(other for other in writes if other.id == write.id)
                self.require(first.loss_epoch, "repeated sequence has another outcome", first, write)
        self.check_write_order(steps)
        self.check_reads(key, steps)

    def build_steps(self, table, key, writes):
        """Returns the surviving steps, with each lost tail and its rollback at its cut."""
        steps, changes, used = [Step(State())], key.changes, set()
        for failover in self.failovers:
            epoch = failover["report"]["epoch"]
            if lost := key.lost_changes.get(epoch):
                cut = self.cuts[epoch][lost[0].partition]
                self.require(lost[0].position > cut, "export has a row at or below the cut", lost[0])
                self.append_steps(table, steps, [c for c in changes if c.position <= cut], writes, used, None)
                changes, state = [c for c in changes if c.position > cut], steps[-1].state
                self.append_steps(table, steps, lost, writes, set(used), epoch)
                steps.append(Step(state, None, failover["start"], failover["end"], is_lost=True))
        self.append_steps(table, steps, changes, writes, used, None)
        return steps

    def find_writers(self, table, state, changes, writes, used, loss_epoch):
        """Returns the writes that can have made the first changes, and whether their receipt says so."""
        change, candidates = changes[0], []
        for write in writes:
            if write.path in BULK_PATHS:
                if write.status == "ok" and (table == "events" and change.effect[2] or write.receipt["version"] == change.version):
                    if change.effect in state.predict_effects(write.mutations) and (write, change.effect) not in used:
                        candidates.insert(0, write)
                    elif change.effect in state.predict_effects(write.mutations):
                        candidates.append(write)
                continue
            if write.status == "ok" and write.receipt["position"] == change.position and write.loss_epoch == loss_epoch:
                return [write], True
        if candidates:
            return candidates[:1], False
        for write in writes:
            # A write with an answer from a later epoch may have been applied in the lost tail too.
            is_open = write.status in ("unknown", "timeout") or (
                loss_epoch and write.status in ("ok", "failed") and write.path not in BULK_PATHS
                and (not write.receipt or write.receipt["epoch"] >= loss_epoch))
            if is_open and write not in used and (table == "events" and change.effect[2] or write.start <= change.version + CLOCK_ERROR_MICROS):
                if state.predict_effects(write.mutations) == {c.effect for c in changes[:len(write.mutations)]}:
                    candidates.append(write)
        return sorted(candidates, key=lambda write: (not state.satisfies_conditions(write.mutations), write.start)), False

    def append_steps(self, table, steps, changes, writes, used, loss_epoch):
        while changes:
            state = steps[-1].state
            writers, has_receipt = self.find_writers(table, state, changes, writes, used, loss_epoch)
            write = writers[0] if writers else None
            count = len(write.mutations) if write and write.path not in BULK_PATHS else 1
            group, changes = changes[:count], changes[count:]
            step = Step(state, write, position=group[0].position, is_lost=bool(loss_epoch), is_certain=len(writers) == 1)
            for change in group:
                step.state = step.state.apply_change(change)
                at_millis = change.effect[2] and change.effect[2][2]
                self.require(not at_millis or change.version == at_millis * 1000, "version differs from the version column", change)
            steps.append(step)
            self.require(write, "change has no request, or is a duplicate or a refused write", group, loss_epoch)
            if write and write.path in BULK_PATHS:
                step.start, step.end = write.start, write.end if write.path == "load" and not loss_epoch else math.inf
                self.require((write, group[0].effect) not in used, "bulk row is applied twice", write, group)
                used.add((write, group[0].effect))
            elif write:
                step.start, step.end = min(w.start for w in writers), write.end if has_receipt else math.inf
                used.add(write)
                self.check_client_write(table, state, step, group, has_receipt)

    def check_client_write(self, table, before, step, group, has_receipt):
        write = step.operation
        self.counts["changes of writes without a receipt"] += not has_receipt
        self.require(before.predict_effects(write.mutations) == {c.effect for c in group}, "change differs from its request", write, group)
        self.require(before.satisfies_conditions(write.mutations), "write is applied although its condition fails", write, before.rows)
        self.require(group[-1].position - group[0].position == len(group) - 1, "atomic write is not contiguous", write, group)
        for change in group:
            first, end, row = change.effect
            if table == "items" or not row:
                rows = [step.state.rows.get(s) for s in range(first, end or first + 1)]
                self.require(all(actual == row for actual in rows), "client's write has no effect", write, change, before.cells)
                self.require(not has_receipt or change.version == write.receipt["version"], "version differs from the receipt", write, change)
                if not step.is_lost:
                    self.append_times[change.partition].append((change.position, change.version))

    def check_write_order(self, steps):
        latest, latest_calls, link_position = steps[0], {}, 0
        for step in steps[1:]:
            write = step.operation
            self.require(step.end >= latest.start, "order of writes contradicts real time", write or "rollback", latest.operation)
            if write and write.status == "timeout" and step.is_certain:
                self.counts["applied CQL writes that had timed out"] += 1
                self.require(write.end >= latest.start, "CQL write is applied after its timeout", write, latest.operation)
            latest = step if step.start > latest.start else latest
            if write and write.status == "ok" and not step.is_lost:
                if write.path == "link":
                    self.require(write.receipt["position"] >= link_position, "link's rows are out of order", write)
                    link_position = write.receipt["position"]
                elif write.path == "java":
                    thread, number = write.id.split(".")
                    for mutation in write.mutations:
                        for s in range(mutation["sortKey"], mutation["end"] or mutation["sortKey"] + 1):
                            self.require(int(number) > latest_calls.get((thread, s), -1), "thread's writes are out of order", write)
                            latest_calls[thread, s] = int(number)

    def check_reads(self, key, steps):
        """Gives each read the earliest step that real time allows, which finds a linearization if there is one."""
        starts = list(itertools.accumulate((step.start for step in steps), max))
        ends = list(itertools.accumulate((step.end for step in reversed(steps)), min))[::-1]
        observations = [read for read in key.reads if read.status == "ok"] + [write for write in key.writes if write.status == "failed"]
        for read in sorted(observations, key=lambda read: read.start):
            first = 0 if read.stale else max(0, bisect.bisect_left(ends, read.start) - 1)
            window = range(first, bisect.bisect_right(starts, read.end))
            if read.mutations:
                index = next((i for i in window if not steps[i].state.satisfies_conditions(read.mutations)), None)
                self.require(index is not None, "condition fails although it holds", read, *self.describe_steps(steps, window))
                s = read.mutations[0]["sortKey"]
                self.require(read.rows is None or any(steps[i].state.rows.get(s) == convert_rows(read.rows).get(s) for i in window),
                             "failed condition returns a wrong row", read, *self.describe_steps(steps, window))
            else:
                rows = convert_rows(read.rows)
                self.counts[f"read {read.path} {'stale' if read.stale else 'strong'}"] += 1
                self.require([row["s"] for row in read.rows] == sorted(rows), "rows are out of order", read)
                index = next((i for i in window if steps[i].state.rows == rows), None)
                self.require(index is not None, "stale read shows no past state" if read.stale else "strong read is not linearizable",
                             read, *self.describe_steps(steps, window))
            while not read.stale and index is not None and index >= 0 and ends[index] > read.end:
                ends[index] = read.end
                index -= 1

    @staticmethod
    def describe_steps(steps, window):
        return [(steps[i].position, steps[i].is_lost, steps[i].operation, steps[i].state.rows) for i in window[:4]]

    def check_epochs(self):
        history = self.history
        writes = [w for key in history.keys.values() for w in key.writes if w.receipt and w.path not in BULK_PATHS]
        actives = {event["epoch"]: event["active"] for event in history.events["round"] + history.events["switchover"]}
        actives |= {event["report"]["epoch"]: event["active"] for event in self.failovers}
        sites = history.events["urls"][0]["sites"]
        for write in writes:
            if write.path == "http" and write.detail in sites and write.status == "ok":
                epoch = write.receipt["epoch"]
                self.require(actives.setdefault(epoch, sites[write.detail]) == sites[write.detail], "two clusters write in one epoch", write)
            for failover in self.failovers:
                if write.loss_epoch == failover["report"]["epoch"] and write.path != "http-same":
                    self.require(write.start < failover["end"], "old Active accepts a write after the failover", write)
                    self.require(write.end < failover["end"], "lost write is acknowledged after the failover", write)
                    notice_time = history.loss_notice_times.get((write.id.split("t")[0], write.loss_epoch), math.inf)
                    self.require(write.end < notice_time, "lost receipt follows the loss listener's report", write, notice_time)
        for event in history.events["switchover"]:
            watermark = {p["partition"]: p["position"] for p in event["watermark"] or []}
            for write in writes if watermark else []:
                receipt = write.receipt
                if write.status == "ok" and not write.loss_epoch:
                    self.require((receipt["epoch"] < event["epoch"]) == (receipt["position"] <= watermark[receipt["partition"]]),
                                 "watermark does not separate the epochs", write, event["epoch"])
        reported = {tuple(sorted(receipt.items())) for receipt in history.client_lost_receipts}
        lost = {tuple(sorted(write.receipt.items())) for write in writes if write.loss_epoch}
        self.require(reported == lost, "getLossStatus differs from the cuts", list(reported ^ lost)[:5])
        for event in history.events["lossReport"]:
            report = event["report"]
            self.require(report["exportComplete"], "export is incomplete", report["epoch"])
            self.require({p["partition"]: p["cutPosition"] for p in report["partitions"]} == self.cuts[report["epoch"]], "cuts have changed", report)
            self.counts["exported rows"] += report["lostRowCount"]

    def check_feeds(self):
        for (table, start), changes in self.history.feeds.items():
            self.counts[f"feed changes from {start}"] += len(changes)
            positions = defaultdict(int)
            for change in changes:
                self.require(change.position > positions[change.partition] or (start == "copy" and change.position == 0),
                             "feed is out of order", table, start, change)
                positions[change.partition] = max(change.position, positions[change.partition])
        for error in self.history.feed_errors:
            self.counts[f"feed error {error['code']}"] += 1
            if error["code"] == "CONFLICT":
                # Only a round that exceeds the log's budget may expire the slow consumer's cursor.
                operations = [event["operation"] for event in self.history.events["round"] if event["time"] < error["time"]]
                self.require(error["restarts"] and operations[-1] == "overrun" and "has expired" in error["message"], "feed's cursor is refused", error)
        for self.key_name, key in self.history.keys.items():
            mirror = State()
            for change in key.copied_changes:
                mirror = mirror.apply_change(change)
            self.require(mirror.rows == self.steps[self.key_name][-1].state.rows, "mirror from a copy differs", mirror.rows)

    def list_rows(self, table, export_name):
        """Yields (key, its steps, its exported rows)."""
        export = self.history.exports[export_name]
        for k in export.keys() | {k for name, k in self.steps if name == table}:
            self.key_name = table, k
            yield k, self.steps.get((table, k), [Step(State())]), export.get(k, {})

    def check_exports(self):
        for name, export in self.history.exports.items():
            if "-static-" in name:
                self.key_name = None
                self.counts["compared static rows"] += sum(map(len, export.values()))
                self.require(export == self.history.exports["static"], "static table differs", name)
            elif name.startswith("final-"):
                for _, steps, rows in self.list_rows(name.split("-")[1], name):
                    self.counts["compared final rows"] += len(rows)
                    self.require(rows == steps[-1].state.rows, "final rows differ", name, rows, steps[-1].state.cells)

    def check_restores(self):
        """Each partition must be cut at one position, between the client writes before and after the time."""
        for event in self.history.events["restore"]:
            self.counts["restores"] += 1
            limit = (event["atMillis"] + 1) * 1000
            bounds = {partition: [max((p for p, version in times if version < limit), default=0),
                                  min((p for p, version in times if version >= limit), default=math.inf)]
                      for partition, times in self.append_times.items()}
            for k, steps, rows in self.list_rows(event["table"], event["file"].removesuffix(".jsonl")):
                self.counts["compared restored rows"] += len(rows)
                changes = self.history.keys[event["table"], k].changes if len(steps) > 1 else []
                bound = bounds[changes[0].partition] if changes else [0, math.inf]
                steps = [step for step in steps if not step.is_lost]
                ends = [step.position for step in steps[1:]] + [math.inf]
                ranges = [(s.position, end) for s, end in zip(steps, ends) if s.state.rows == rows and s.position < bound[1] and end > bound[0]]
                self.require(ranges, "restore differs", event["file"], event["atMillis"], rows, tuple(bound))
                if ranges:
                    bound[:] = max(bound[0], ranges[0][0]), min(bound[1], ranges[-1][1])

    def check_replays(self):
        for table in ["items", "events"]:
            for k, steps, rows in self.list_rows(table, f"replayed-{table}-active"):
                key, final = self.history.keys.get((table, k)), steps[-1].state
                lost = list(itertools.chain(*key.lost_changes.values())) if key else []
                replayed = final
                for change in lost:
                    replayed = replayed.apply_change(change)
                # A lost conditional write may be left as a conflict, and equal event times have no order.
                states = [replayed] + [final.apply_change(change) for change in lost] + [final]
                for s in rows.keys() | replayed.rows.keys() | final.rows.keys():
                    version = replayed.cells.get(s, [0])[0]
                    allowed = [x.rows.get(s) for x in states if (key and key.has_lost_update) or x.cells.get(s, [0])[0] == version]
                    self.counts["replayed rows"] += rows.get(s) != final.rows.get(s)
                    self.require(rows.get(s) in allowed, "replay gives a wrong row", s, rows.get(s), final.cells.get(s), lost)


def print_result(checker):
    events, counts = checker.history.events, checker.counts
    counts.update(f"fault {event['kind']}" for event in events["fault"])
    counts.update(f"round {event['operation']}" for event in events["round"])
    counts.update(f"switchover {event['outcome']}" for event in events["switchover"])
    counts.update(f"failover {event['outage']}" for event in events["failover"])
    for group, entries in itertools.groupby(sorted(counts.items()), key=lambda entry: entry[0].split()[0]):
        print("; ".join(f"{name}={count}" for name, count in entries))
    for rule, violations in checker.violations.items():
        print(f"VIOLATION: {rule}: count={len(violations)}")
        for violation in violations[:3]:
            print("  " + "\n      ".join(str(part)[:900] for part in violation))
    print(f"violation_count={sum(map(len, checker.violations.values()))}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    checker = Checker(History(parser.parse_args().directory)).check_all()
    print_result(checker)
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
