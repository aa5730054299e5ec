#!/usr/bin/env python3
"""Explicit-state model of the BatonDB role protocol; see docs/internals/architecture.md.

Abstractions:
- Each partition has one atomic, committed log per cluster. Raft, disks and producers are not modeled.
- Each leader step may use any role record that was ever stored, so staleness is unbounded.
- A lease stays valid until a forced failover waits for its expiry. A switchover never revokes one.
- A write is acknowledged when appended. Late acknowledgements and strong reads are state predicates.
- Any number of controllers, of either cluster, race each compare-and-set. commit_model.py checks the role store.
- A held write or read may be decided at any later moment, so holding needs no state.
- A position is a zero-based log index. A cut is the length of the surviving prefix.

Usage:
    role_model.py check --epochs 4 --partitions 2 --writes 1   # all rules, all invariants
    role_model.py mutate [--trace]                             # remove one rule at a time
"""

import argparse
import sys
from functools import cache
from typing import NamedTuple

from model_checker import report_result, search_states

CLUSTERS = ("east", "west")
ACTIVE, ACTIVE_TO_STANDBY, STANDBY = "Active", "ActiveToStandby", "Standby"
STANDBY_TO_ACTIVE, OFFLINE = "StandbyToActive", "Offline"
ROWS, FENCE, ACTIVATE = "Rows", "Fence", "Activate"

# Maps each rule to the invariant that is expected to fail when only that rule is removed.
ALL_RULES = {
    "admission_checks_log": "P4_P6",
    "drain_checks_fence_epoch": "P4_P6",
    "drain_checks_every_partition": "P4_P6",
    "promotion_uses_compare_and_set": "P1",
    "rollback_increments_epoch": "progress",
    "activate_checks_highest_epoch": "P4_P6",
    "fence_checks_owner": "P4_P6",
    "replication_checks_checksum": "P7_report",
    "failover_waits_for_lease_expiry": "P7_fencing",
    "fenced_read_checks_record": "P5",
    "fence_checks_highest_epoch": "progress",
    "lease_is_bound_to_epoch": "P5",
    "snapshot_checks_role_history": "P4_P6",
    "rewind_checks_highest_epoch": "P4_P6",
    "rewind_appends_activate": "no_divergence",
    "rejoin_waits_for_fetch_position": "progress",
    "loss_check_uses_all_reports": "P7_report",
    "held_writes_wait_for_promotion": "no_divergence",
    "held_reads_wait_for_activation": "P5",
}


class Record(NamedTuple):
    epoch: int
    owner: int  # Index of the cluster that the epoch names.
    owner_role: str
    peer_role: str


class Store(NamedTuple):
    record: Record
    history: frozenset  # Records on which a leader may act.
    failover_epochs: frozenset = frozenset()  # Epochs that began with a forced failover.
    expired_epoch: int = 0  # Leases of this epoch and of lower epochs have expired.


class Entry(NamedTuple):
    kind: str
    epoch: int
    cluster: int


class Partition(NamedTuple):
    logs: tuple  # One tuple of entries per cluster.
    receipts: frozenset = frozenset()  # (position, entry) of each acknowledged write.
    cuts: frozenset = frozenset()  # (new epoch, cut) of each forced failover.
    exported: frozenset = frozenset()  # Receipts that a rewind exported as lost rows.
    rewound_epoch: int = 0  # New epoch of the latest forced failover that was rewound.
    fetch_positions: tuple = (0, 0)  # Log length required for promotion after a rewind; 0 once reached.


def replace_item(items, index, value):
    return items[:index] + (value,) + items[index + 1:]


def replace_log(partition, cluster, log):
    fetch_positions = partition.fetch_positions
    if len(log) >= fetch_positions[cluster]:
        fetch_positions = replace_item(fetch_positions, cluster, 0)
    return partition._replace(logs=replace_item(partition.logs, cluster, log), fetch_positions=fetch_positions)


def get_role_history(log):
    return [(position, entry) for position, entry in enumerate(log) if entry.kind != ROWS]


def get_role_entry(log):
    return get_role_history(log)[-1][1]


def get_highest_epoch(log):
    return max(entry.epoch for entry in log if entry.kind != ROWS)


def is_activated(log, record):
    return get_role_entry(log) == Entry(ACTIVATE, record.epoch, record.owner)


def is_prefix(prefix, log):
    return log[:len(prefix)] == prefix


def contains_write(log, receipt):
    position, entry = receipt
    return log[position:position + 1] == (entry,)


class Model:
    """Transitions and invariants. write_limit bounds the writes of each partition."""

    def __init__(self, rules, epoch_limit, write_limit):
        self.rules, self.epoch_limit, self.write_limit = frozenset(rules), epoch_limit, write_limit

    def generate_store_steps(self, store, partitions):
        """Yields (label, store) for each enabled compare-and-set of the role record."""
        epoch, owner, owner_role, peer_role = record = store.record
        peer = 1 - owner

        def write_record(new_record, **changes):
            is_actionable = new_record.owner_role != OFFLINE
            history = store.history | {new_record} if is_actionable else store.history
            return store._replace(record=new_record, history=history, **changes)

        if peer_role == OFFLINE and all(self.is_rejoined(record, partition) for partition in partitions):
            yield "finish rejoin", write_record(record._replace(peer_role=STANDBY))
        if epoch == self.epoch_limit:
            return
        if (owner_role, peer_role) == (ACTIVE, STANDBY):
            yield "begin switchover", write_record(record._replace(owner_role=ACTIVE_TO_STANDBY))
        if owner_role == ACTIVE_TO_STANDBY:
            increment = 1 if "rollback_increments_epoch" in self.rules else 0
            yield "roll back", write_record(Record(epoch + increment, owner, ACTIVE, STANDBY))
        if peer_role == STANDBY:
            yield "begin failover", write_record(Record(epoch, owner, OFFLINE, STANDBY_TO_ACTIVE))
        if peer_role == STANDBY_TO_ACTIVE:
            expired_epoch = epoch if "failover_waits_for_lease_expiry" in self.rules else 0
            yield "finish failover", write_record(
                Record(epoch + 1, peer, ACTIVE, OFFLINE),
                failover_epochs=store.failover_epochs | {epoch + 1}, expired_epoch=expired_epoch)
            yield "cancel failover", write_record(Record(epoch + 1, owner, ACTIVE, STANDBY))
        quantifier = all if "drain_checks_every_partition" in self.rules else any
        for observed in [record] if "promotion_uses_compare_and_set" in self.rules else sorted(store.history):
            if observed.owner_role == ACTIVE_TO_STANDBY and quantifier(
                    self.is_drained(observed, partition) for partition in partitions):
                yield "promote", write_record(Record(observed.epoch + 1, 1 - observed.owner, ACTIVE, STANDBY))

    def is_drained(self, record, partition):
        accepts_any_epoch = "drain_checks_fence_epoch" not in self.rules
        return any(entry.kind == FENCE and (accepts_any_epoch or entry.epoch == record.epoch)
                   for entry in partition.logs[1 - record.owner])

    def is_rejoined(self, record, partition):
        cluster = 1 - record.owner
        if "rejoin_waits_for_fetch_position" in self.rules and partition.fetch_positions[cluster]:
            return False
        return record.epoch in (partition.rewound_epoch, get_highest_epoch(partition.logs[cluster]))

    def generate_partition_steps(self, store, partition):
        """Yields (label, partition) for each enabled step of the partition's leader in either cluster."""
        for cluster, name in enumerate(CLUSTERS):
            for label, successor in self.generate_replication_steps(store, partition, cluster):
                yield f"{name}: {label}", successor
            for record in sorted(store.history):
                suffix = "" if record == store.record else " (stale record)"
                for label, successor in self.generate_leader_steps(store, partition, cluster, record):
                    yield f"{name}: {label}{suffix}", successor

    def generate_replication_steps(self, store, partition, cluster):
        log, source_log = partition.logs[cluster], partition.logs[1 - cluster]
        if len(source_log) <= len(log):
            return
        if is_prefix(log, source_log) or "replication_checks_checksum" not in self.rules:
            entry = source_log[len(log)]
            yield f"replicate {entry.kind}({entry.epoch})", replace_log(partition, cluster, log + (entry,))
        was_standby = any(record.owner != cluster and record.peer_role == STANDBY for record in store.history)
        # The sender has truncated its log, so only the positions of its role entries can be compared.
        has_same_history = get_role_history(log) == get_role_history(source_log[:len(log)])
        if was_standby and (has_same_history or "snapshot_checks_role_history" not in self.rules):
            yield "install snapshot", replace_log(partition, cluster, source_log)

    def generate_leader_steps(self, store, partition, cluster, record):
        log, epoch = partition.logs[cluster], record.epoch
        is_owner = record.owner == cluster

        def append_entry(kind):
            return replace_log(partition, cluster, log + (Entry(kind, epoch, record.owner),))

        if is_owner and record.owner_role == ACTIVE:
            if self.can_activate(partition, record):
                is_cut = epoch in store.failover_epochs
                cuts = partition.cuts | {(epoch, len(log))} if is_cut else partition.cuts
                yield f"append Activate({epoch})", append_entry(ACTIVATE)._replace(cuts=cuts)
            if self.can_admit(store, log, record) and len(partition.receipts) < self.write_limit:
                receipts = partition.receipts | {(len(log), Entry(ROWS, epoch, cluster))}
                yield f"acknowledge Rows({epoch})", append_entry(ROWS)._replace(receipts=receipts)
        if record.owner_role == ACTIVE_TO_STANDBY and (is_owner or "fence_checks_owner" not in self.rules):
            is_current = epoch >= get_highest_epoch(log) or "fence_checks_highest_epoch" not in self.rules
            if is_current and Entry(FENCE, epoch, record.owner) not in log:
                yield f"append Fence({epoch})", append_entry(FENCE)
        is_drained = not is_owner and get_role_entry(log) == Entry(FENCE, epoch, record.owner)
        if is_drained and "held_writes_wait_for_promotion" not in self.rules:
            staged_log = log + (Entry(ACTIVATE, epoch + 1, cluster),)
            yield f"stage Activate({epoch + 1})", replace_log(partition, cluster, staged_log)
        if not is_owner and record.peer_role == OFFLINE and epoch in dict(partition.cuts):
            if get_highest_epoch(log) < epoch or "rewind_checks_highest_epoch" not in self.rules:
                yield f"rewind to the cut of epoch {epoch}", self.rewind_partition(partition, cluster, epoch)

    def can_activate(self, partition, record):
        log = partition.logs[record.owner]
        if partition.fetch_positions[record.owner] or is_activated(log, record):
            return False
        return record.epoch > get_highest_epoch(log) or "activate_checks_highest_epoch" not in self.rules

    def can_admit(self, store, log, record):
        passes_log_check = is_activated(log, record) or "admission_checks_log" not in self.rules
        return passes_log_check and record.epoch > store.expired_epoch

    def rewind_partition(self, partition, cluster, epoch):
        cut, log = dict(partition.cuts)[epoch], partition.logs[cluster]
        tail = {(position, entry) for position, entry in enumerate(log) if position >= cut and entry.kind == ROWS}
        activation = (Entry(ACTIVATE, epoch, 1 - cluster),) if "rewind_appends_activate" in self.rules else ()
        fetch_positions = replace_item(partition.fetch_positions, cluster, len(partition.logs[1 - cluster]))
        partition = partition._replace(
            exported=partition.exported | tail, rewound_epoch=epoch, fetch_positions=fetch_positions)
        return replace_log(partition, cluster, log[:cut] + activation)

    def has_lease(self, store, epoch):
        """Without lease_is_bound_to_epoch, any server renews by checking the current record's version."""
        return epoch > store.expired_epoch or "lease_is_bound_to_epoch" not in self.rules

    def can_serve_strong_read(self, store, log, cluster):
        entry = get_role_entry(log)
        if entry.kind == FENCE and entry.cluster != cluster and "held_reads_wait_for_activation" not in self.rules:
            return True
        if entry.cluster != cluster or not self.has_lease(store, entry.epoch):
            return False
        if entry.kind == FENCE and "fenced_read_checks_record" in self.rules:
            return store.record == Record(entry.epoch, cluster, ACTIVE_TO_STANDBY, STANDBY)
        return True

    def is_reported_lost(self, partition, receipt):
        position, entry = receipt
        cuts = partition.cuts if "loss_check_uses_all_reports" in self.rules else sorted(partition.cuts)[-1:]
        return any(entry.epoch < epoch and position >= cut for epoch, cut in cuts)

    def find_violations(self, store, partition):
        """Yields the name of each invariant that the partition violates."""
        record, logs = store.record, partition.logs
        owner_log = logs[record.owner]
        lost = {receipt for receipt in partition.receipts if self.is_reported_lost(partition, receipt)}
        saved = partition.receipts - lost
        missing = {receipt for receipt in partition.receipts if not contains_write(owner_log, receipt)}
        is_cut_pending = record.peer_role == OFFLINE and record.epoch not in dict(partition.cuts)

        writers = {(entry.epoch, entry.cluster) for _, entry in partition.receipts}
        if len(writers) != len(dict(writers)):
            yield "P1"
        # The epoch's owner holds every acknowledged write that no loss report covers.
        if not is_cut_pending and missing - lost:
            yield "P4_P6"
        readable_logs = [log for cluster, log in enumerate(logs) if self.can_serve_strong_read(store, log, cluster)]
        if not all(contains_write(log, receipt) for log in readable_logs for receipt in saved):
            yield "P5"
        # No lost write can be acknowledged after its cut exists.
        if any(self.has_lease(store, entry.epoch) for _, entry in lost):
            yield "P7_fencing"
        # The reports cover exactly the missing writes, and each is exported or still in its cluster's log.
        retained = {receipt for receipt in lost if contains_write(logs[receipt[1].cluster], receipt)}
        if partition.cuts and not is_cut_pending and not missing == lost == partition.exported | retained:
            yield "P7_report"
        if record.peer_role != OFFLINE and not is_prefix(*sorted(logs, key=len)):
            yield "no_divergence"
        # The Active cluster can activate the partition without the other cluster and without a new epoch.
        is_available = is_activated(owner_log, record) or self.can_activate(partition, record)
        if record.owner_role == ACTIVE and not is_available:
            yield "progress"


def search_model(model, partition_count, invariant=None):
    """Searches breadth-first, modulo partition symmetry, for a violation of invariant (None: any invariant).

    Returns (state count, violated invariant or None, shortest trace).
    """
    values = []

    @cache
    def intern_value(value):
        values.append(value)
        return len(values) - 1

    @cache
    def get_partition_steps(store_id, partition_id):
        steps = model.generate_partition_steps(values[store_id], values[partition_id])
        return [(label, intern_value(partition)) for label, partition in steps]

    @cache
    def get_violations(store_id, partition_id):
        names = model.find_violations(values[store_id], values[partition_id])
        return [name for name in names if invariant in (None, name)]

    def generate_steps(state):
        store_id, partition_ids = state[0], state[1:]
        for label, store in model.generate_store_steps(values[store_id], [values[index] for index in partition_ids]):
            yield label, (intern_value(store), *partition_ids)
        for index, partition_id in enumerate(partition_ids):
            for label, successor_id in get_partition_steps(store_id, partition_id):
                yield label, (store_id, *sorted(replace_item(partition_ids, index, successor_id)))

    record, log = Record(1, 0, ACTIVE, STANDBY), (Entry(ACTIVATE, 1, 0),)
    initial_partition_ids = [intern_value(Partition((log, log)))] * partition_count
    initial = (intern_value(Store(record, frozenset({record}))), *initial_partition_ids)

    def find_violation(state):
        return next((name for partition_id in state[1:] for name in get_violations(state[0], partition_id)), None)

    return search_states(initial, generate_steps, find_violation)


def run_search(arguments, removed_rule=None):
    """Prints the result of one search and returns whether it is the expected result."""
    model = Model(ALL_RULES.keys() - {removed_rule}, arguments.epochs, arguments.writes)
    expected_violation = ALL_RULES.get(removed_rule)
    result = search_model(model, arguments.partitions, expected_violation)
    return report_result(result, removed_rule, expected_violation, arguments.trace)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["check", "mutate"])
    parser.add_argument("--epochs", type=int, default=3, help="highest epoch")
    parser.add_argument("--partitions", type=int, default=2, help="partition count")
    parser.add_argument("--writes", type=int, default=2, help="maximum write count per partition")
    parser.add_argument("--rule", choices=ALL_RULES, help="mutate: remove only this rule")
    parser.add_argument("--trace", action="store_true", help="mutate: print each counterexample")
    arguments = parser.parse_args()
    removed_rules = [None] if arguments.command == "check" else [arguments.rule] if arguments.rule else ALL_RULES
    results = [run_search(arguments, rule) for rule in removed_rules]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
