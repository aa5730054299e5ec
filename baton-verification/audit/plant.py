#!/usr/bin/env python3
"""Plants one error at a time in a history that has passed, and requires the checker to report it under the expected rule."""

import argparse
import copy
import os
import sys
from pathlib import Path

from check import Checker
from history import History, convert_rows


def list_steps(checker, predicate, table="items"):
    """Yields (key's name, its history, its steps, the index of a step whose operation satisfies predicate)."""
    for name, steps in checker.steps.items():
        for index, step in enumerate(steps):
            if name[0] == table and step.operation and predicate(step, step.operation):
                yield name, checker.history.keys[name], steps, index


def is_saved_put(step, write):
    return write.status == "ok" and not step.is_lost and [(m["kind"], m["condition"]) for m in write.mutations] == [("put", None)]


def find_put(checker, path, table="items"):
    _, key, steps, index = next(list_steps(checker, lambda step, write: write.path == path and is_saved_put(step, write), table))
    return key, steps[index].operation, next(change for change in key.changes if change.position == steps[index].position)


def format_rows(rows):
    return [{"s": s, "a": a, "b": b, "at": at} for s, (a, b, at) in sorted(rows.items())]


def drop_change(path):
    def plant_error(checker):
        key, _, change = find_put(checker, path)
        key.changes.remove(change)
    return plant_error


def duplicate_change(path):
    def plant_error(checker):
        key, _, change = find_put(checker, path)
        key.changes.append(copy.copy(change))
        key.changes[-1].position = key.changes[-2].position + 1
    return plant_error


def apply_refused_write(checker):
    find_put(checker, "java")[1].status = "refused"


def apply_failed_condition(checker):
    find_put(checker, "cql")[1].mutations[0]["condition"] = "no such value"


def fail_true_condition(checker):
    next(w for key in checker.history.keys.values() for w in key.writes if w.status == "failed" and len(w.mutations) == 1).mutations[0]["condition"] = None


def read_previous_state(checker):
    for _, key, steps, index in list_steps(checker, is_saved_put):
        old_rows = steps[index - 1].state.rows
        for read in key.reads:
            if read.status == "ok" and not read.stale and read.start > steps[index].end and all(s.state.rows != old_rows for s in steps[index:]):
                read.rows = format_rows(old_rows)
                return


def read_lost_write_after_failover(checker):
    for _, key, steps, index in list_steps(checker, lambda step, write: step.is_lost and write.loss_epoch and write.mutations[0]["kind"] == "put"):
        for read in key.reads:
            if read.status == "ok" and not read.stale and read.start > checker.failovers[-1]["end"] or read is key.reads[-1]:
                read.status, read.stale, read.rows = "ok", False, format_rows(steps[index].state.rows)
                read.start = read.end = checker.failovers[-1]["end"] + 1
                return


def read_half_of_batch(checker):
    for _, key, steps, index in list_steps(checker, lambda _, write: len(write.mutations) > 1 and write.path == "java"):
        before, after = steps[index - 1].state.rows, steps[index].state.rows
        new = [s for s in after if after[s] != before.get(s)]
        for read in key.reads:
            if len(new) > 1 and read.status == "ok" and read.stale and convert_rows(read.rows) == after:
                read.rows = format_rows(before | {new[0]: after[new[0]]})
                return


def reverse_thread_order(checker):
    for _, _, steps, index in list_steps(checker, lambda step, write: write.path == "java" and is_saved_put(step, write)):
        first, second = steps[index - 1].operation, steps[index].operation
        if (first and first.id.split(".")[0] == second.id.split(".")[0] and is_saved_put(steps[index - 1], first)
                and first.mutations[0]["sortKey"] == second.mutations[0]["sortKey"]):
            first.id, second.id = second.id, first.id
            return


def apply_write_late(status):
    def plant_error(checker):
        for _, _, steps, index in list_steps(checker, lambda step, write: write.path == "cql" and is_saved_put(step, write)):
            if index > 1:
                write = steps[index].operation
                write.status, write.end = status, steps[index - 1].start - 1
                write.start = write.end - 1
                return
    return plant_error


def drop_exported_row(checker):
    _, key, steps, index = next(list_steps(checker, lambda step, write: step.is_lost and write.loss_epoch))
    changes = key.lost_changes[steps[index].operation.loss_epoch]
    changes[:] = [change for change in changes if change.position != steps[index].position]


def delay_lost_receipt(checker):
    _, _, steps, index = next(list_steps(checker, lambda step, write: step.is_lost and write.loss_epoch and write.path == "java"))
    steps[index].operation.end += 3_600_000_000


def change_event_version(checker):
    find_put(checker, "java", "events")[2].version += 1


def swap_feed_changes(checker):
    changes = checker.history.feeds["items", "oldest"]
    index = next(i for i in range(len(changes)) if changes[i].partition == changes[i + 1].partition)
    changes[index], changes[index + 1] = changes[index + 1], changes[index]


def drop_copied_rows(checker):
    next(checker.history.keys[name] for name, steps in checker.steps.items() if steps[-1].state.rows).copied_changes.clear()


def drop_row(export_name):
    return lambda checker: next(iter(checker.history.exports[export_name].values())).popitem()


def shift_restore_time(checker):
    """Claims a time for the first restore that includes six more writes."""
    event = checker.history.events["restore"][0]
    limit = (event["atMillis"] + 1) * 1000
    event["atMillis"] = sorted(version for times in checker.append_times.values() for _, version in times if version >= limit)[5] // 1000


PLANTED_ERRORS = [
    *[(f"a {path} write is lost", drop_change(path), "saved write is missing") for path in ["java", "load", "link"]],
    ("a retry is applied twice", duplicate_change("java"), "change has no request, or is a duplicate or a refused write"),
    ("a loaded row is applied twice", duplicate_change("load"), "bulk row is applied twice"),
    ("a refused write is applied", apply_refused_write, "change has no request, or is a duplicate or a refused write"),
    ("a false condition is applied", apply_failed_condition, "write is applied although its condition fails"),
    ("a true condition fails", fail_true_condition, "condition fails although it holds"),
    ("a strong read is one write behind", read_previous_state, "strong read is not linearizable"),
    ("the old Active answers a read", read_lost_write_after_failover, "strong read is not linearizable"),
    ("a read has half of a batch", read_half_of_batch, "stale read shows no past state"),
    ("two pipelined writes are swapped", reverse_thread_order, "thread's writes are out of order"),
    ("a write follows a later one", apply_write_late("ok"), "order of writes contradicts real time"),
    ("a CQL write outlives its timeout", apply_write_late("timeout"), "CQL write is applied after its timeout"),
    ("a loss export lacks a row", drop_exported_row, "lost write is not in the export"),
    ("a gateway passes on a lost receipt late", delay_lost_receipt, "lost write is acknowledged after the failover"),
    ("a lost receipt follows its report", delay_lost_receipt, "lost receipt follows the loss listener's report"),
    ("an event has another version", change_event_version, "version differs from the version column"),
    ("two changes are swapped", swap_feed_changes, "feed is out of order"),
    ("the feed's copy lacks a key", drop_copied_rows, "mirror from a copy differs"),
    ("a cluster lacks a row", drop_row("final-items-west"), "final rows differ"),
    ("a copied replica lacks a row", drop_row("final-static-east"), "static table differs"),
    ("a restore lacks a row", drop_row("restored1"), "restore differs"),
    ("a restore lacks six writes", shift_restore_time, "restore differs"),
    ("a replay removes a row", drop_row("replayed-items-active"), "replay gives a wrong row"),
]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a run with a failover that has lost writes")
    baseline = Checker(History(parser.parse_args().directory)).check_all()
    if baseline.violations:
        sys.exit(f"the history already violates rules={list(baseline.violations)}")
    missed_count = 0
    for description, plant_error, rule in PLANTED_ERRORS:
        if not os.fork():
            plant_error(baseline)
            os._exit(0 if rule in Checker(baseline.history).check_all().violations else 1)
        is_missed = os.wait()[1] != 0
        missed_count += is_missed
        print(f"{'MISSED' if is_missed else 'caught'}: {description}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
