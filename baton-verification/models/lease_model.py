#!/usr/bin/env python3
"""Explicit-state model of lease renewal while the role store forgets or invents one record; see docs/internals/architecture.md.

Abstractions:
- Each cluster is one server and its own grantor majority. role_model.py checks the expiry of leases.
- At most one of the three links between the clusters and the store is cut.
- The store fails once, and only the role change that races an invented record follows that.

The invariant: once every record has spread, at most one cluster can renew a lease as the Active.
"""

import sys
from typing import NamedTuple

from model_checker import report_result, search_states

ALL_RULES = ("store_compares_content", "grantors_compare_content", "forgotten_record_is_published")
CLUSTERS, CLUSTER_LINK, MAX_VERSION = (0, 1), 2, 4


class Record(NamedTuple):
    version: int
    active: int
    peer_is_offline: bool


class State(NamedTuple):
    history: tuple  # The store's records, the current one last.
    held: tuple  # The record of each cluster.
    forgotten: Record
    cut: int | None = None  # The cluster that is cut from the store, or CLUSTER_LINK.
    version_limit: int = MAX_VERSION
    has_failed: bool = False


def list_successors(record):
    return [Record(record.version + 1, active, offline) for active in CLUSTERS for offline in (False, True)]


def hold_record(state, cluster, record):
    return state._replace(held=tuple(record if index == cluster else state.held[index] for index in CLUSTERS))


def generate_deliveries(rules, state):
    for cluster, held in enumerate(state.held):
        sources = [] if state.cut == CLUSTER_LINK else [state.held[1 - cluster]]
        if state.cut != cluster:
            sources += [state.history[-1], state.forgotten]
            if "forgotten_record_is_published" in rules and held.version > max(state.history[-1].version, state.forgotten.version):
                yield f"{cluster} publishes {held}", state._replace(forgotten=held)
        for record in sources:
            if record.version > held.version:
                yield f"{cluster} takes {record}", hold_record(state, cluster, record)


def generate_steps(rules, state):
    yield from generate_deliveries(rules, state)
    stored = state.history[-1]
    for cut in (None, *CLUSTERS, CLUSTER_LINK):
        yield f"cut={cut}", state._replace(cut=cut)
    for cluster in CLUSTERS:
        if state.cut == cluster:
            continue
        if state.held[cluster].version <= stored.version:
            yield f"{cluster} restarts", hold_record(state, cluster, stored)
        for record in list_successors(stored) if state.held[cluster] == stored else ():
            if record.version <= state.version_limit:
                yield f"{cluster} commits {record}", hold_record(state, cluster, record)._replace(history=(*state.history, record))
            if not state.has_failed:
                yield f"{cluster} reads the invented {record}", hold_record(state, cluster, record)._replace(has_failed=True, version_limit=record.version)
    for length in () if state.has_failed else range(1, len(state.history)):
        yield f"the store keeps {length} records", state._replace(history=state.history[:length], has_failed=True, version_limit=0)


def can_renew(rules, state, cluster):
    held, stored, other = state.held[cluster], state.history[-1], state.held[1 - cluster]
    if state.cut != cluster and stored.version == held.version:
        return stored == held or "store_compares_content" not in rules
    if state.cut == CLUSTER_LINK:
        return held.peer_is_offline
    return other.version != held.version or other == held or "grantors_compare_content" not in rules


def find_violation(rules, state):
    is_settled = next(generate_deliveries(rules, state), None) is None
    has_two_actives = all(state.held[cluster].active == cluster and can_renew(rules, state, cluster) for cluster in CLUSTERS)
    return "one_active" if is_settled and has_two_actives else None


def run_search(removed_rule):
    rules, record = set(ALL_RULES) - {removed_rule}, Record(1, 0, False)
    result = search_states(State((record,), (record, record), record), lambda state: generate_steps(rules, state), lambda state: find_violation(rules, state))
    return report_result(result, removed_rule, removed_rule and "one_active", "--trace" in sys.argv)


if __name__ == "__main__":
    sys.exit(0 if all([run_search(rule) for rule in (None, *ALL_RULES)]) else 1)
