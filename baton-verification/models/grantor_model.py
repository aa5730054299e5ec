#!/usr/bin/env python3
"""Explicit-state model of the grantors that renew the Active's lease while the other cluster goes Offline and rejoins.

Abstractions:
- One server of the Active holds the lease. Each cluster's grantor majority is one process, and its list never changes.
- Each of the three takes the stored role record at any time, so it may skip versions. Only their order is kept,
  so the number of role changes is unbounded.
- The definitions change once. The barrier decides by any record since its refresh.
- role_model.py checks the expiry of leases, so the invariants concern only their renewal.

The invariants: the holder cannot renew with old definitions once the barrier has its confirmations, nor with an old
record once the other cluster's grantors have that of a failover.
"""

import sys
from typing import NamedTuple

from model_checker import report_result, search_states

# Maps each rule to the invariant that is expected to fail when only that rule is removed.
ALL_RULES = {
    "last_step_uses_other_grantors": "fencing",
    "rejoin_waits_for_own_grantors": "fencing",
    "own_grantors_need_refresh": "definitions",
    "offline_periods_are_distinguished": "definitions",
    "other_grantors_compare_definitions": "definitions",
}
HOLDER, OWN, OTHER = 0, 1, 2
STANDBY, GOING_OFFLINE, OFFLINE, REJOINING, LAST_STEP, FAILOVER = "standby", "going_offline", "offline", "rejoining", "last_step", "failover"


class State(NamedTuple):
    phase: str = STANDBY  # Of the stored record.
    held_phase: str = STANDBY  # Of the holder's record.
    ages: tuple = (0, 0, 0)  # For each process, the rank of its record among the four; the stored one has 0.
    has_new_period_id: bool = False  # Whether the id differs between the stored record and the holder's.
    is_synced: bool = True  # Whether the holder has refreshed since it first saw its current period.
    is_changed: bool = False
    has_change: tuple = (False, False, False)
    other_may_confirm: bool = False  # Whether the other cluster has not been Offline throughout since the change.


def replace_item(items, index, value):
    return items[:index] + (value,) + items[index + 1:]


def rank_ages(ages):
    return tuple(sorted({0, *ages}).index(age) for age in ages)


def generate_phases(rules, state):
    """Yields (next phase, whether it has a new period id)."""
    if state.phase == STANDBY:
        # The resolution of a fork takes the Standby Offline without a role change that has an id.
        yield from ((GOING_OFFLINE, True), (FAILOVER, True), (OFFLINE, False))
    if state.phase == GOING_OFFLINE:
        yield OFFLINE, False
    if state.phase in (OFFLINE, LAST_STEP):
        yield REJOINING, False
    if state.phase == REJOINING:
        yield LAST_STEP, False
    if state.phase in (REJOINING, LAST_STEP):
        yield OFFLINE, True
    if state.phase == LAST_STEP and (state.ages[OWN] == 0 or "rejoin_waits_for_own_grantors" not in rules):
        yield STANDBY, True


def is_alone(rules, phase):
    return phase not in (STANDBY, FAILOVER) and (phase != LAST_STEP or "last_step_uses_other_grantors" not in rules)


def take_record(rules, state, process):
    successor = state._replace(ages=rank_ages(replace_item(state.ages, process, 0)))
    if process != HOLDER:
        return successor
    is_new_period = is_alone(rules, state.phase) != is_alone(rules, state.held_phase) or (
        state.has_new_period_id and "offline_periods_are_distinguished" in rules)
    return successor._replace(held_phase=state.phase, has_new_period_id=False, is_synced=state.is_synced and not is_new_period)


def generate_steps(rules, state):
    for phase, has_new_id in generate_phases(rules, state):
        yield f"commit {phase}", state._replace(
            phase=phase, ages=rank_ages([age + 1 for age in state.ages]), has_new_period_id=state.has_new_period_id or has_new_id,
            other_may_confirm=state.other_may_confirm or (state.is_changed and phase in (STANDBY, FAILOVER)))
    if not state.is_changed:
        yield "change the definitions", state._replace(is_changed=True, other_may_confirm=state.phase in (STANDBY, FAILOVER))
    for process in (HOLDER, OWN, OTHER):
        yield f"{process} takes the definitions", state._replace(has_change=replace_item(state.has_change, process, state.is_changed))
        yield f"{process} takes the record", take_record(rules, state, process)
    if state.ages[HOLDER] == 0:
        yield "refresh", state._replace(is_synced=True, has_change=replace_item(state.has_change, HOLDER, state.is_changed))


def can_renew(rules, state):
    def grants_roles(process):
        return state.ages[process] >= state.ages[HOLDER]

    def grants_definitions(process):
        return grants_roles(process) and state.has_change[process] <= state.has_change[HOLDER]

    is_other_granting = grants_definitions(OTHER) if "other_grantors_compare_definitions" in rules else grants_roles(OTHER)
    own_grantors_suffice = is_alone(rules, state.held_phase) and (state.is_synced or "own_grantors_need_refresh" not in rules)
    return state.held_phase != FAILOVER and grants_definitions(OWN) and (own_grantors_suffice or is_other_granting)


def find_violation(rules, state, invariant):
    if not can_renew(rules, state):
        return None
    if invariant != "definitions" and state.phase == FAILOVER and state.ages[OTHER] == 0:
        return "fencing"
    is_confirmed = state.has_change[OWN] or (state.has_change[OTHER] and state.other_may_confirm)
    return "definitions" if invariant != "fencing" and is_confirmed and not state.has_change[HOLDER] else None


def run_search(removed_rule):
    rules, invariant = ALL_RULES.keys() - {removed_rule}, ALL_RULES.get(removed_rule)
    result = search_states(State(), lambda state: generate_steps(rules, state), lambda state: find_violation(rules, state, invariant))
    return report_result(result, removed_rule, invariant, "--trace" in sys.argv)


if __name__ == "__main__":
    sys.exit(0 if all([run_search(rule) for rule in (None, *ALL_RULES)]) else 1)
