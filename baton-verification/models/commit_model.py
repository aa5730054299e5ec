#!/usr/bin/env python3
"""Explicit-state model of the early commit in a role store of three members; see journal/early-commit.md.

It covers one transaction in one ZooKeeper epoch. The leader may fail in any state, after which any two members
may elect the longer of their logs. A transaction that a member has applied must therefore be in two logs, or in
one while a member without a disk cannot vote.

Usage:
    commit_model.py [--trace]   # all rules, and then each rule removed
"""

import argparse
import sys
from typing import NamedTuple

from model_checker import report_result, search_states

ALL_RULES = frozenset({
    "follower_waits_for_leader_log",
    "follower_waits_for_own_log",
    "synchronization_waits_for_commit",
})


class Follower(NamedTuple):
    is_connected: bool = True
    can_vote: bool = True
    is_logged: bool = False
    has_announcement: bool = False  # The leader has announced, on this connection, that it has logged.


class State(NamedTuple):
    followers: tuple = (Follower(), Follower())
    is_logged: bool = False  # By the leader, which announces it to the connected followers.
    is_committed: bool = False  # By the leader.
    is_visible: bool = False  # A member has applied the transaction.


def generate_steps(rules, state):
    yield "leader logs", state._replace(is_logged=True)
    for index, follower in enumerate(state.followers):
        other = state.followers[1 - index]

        def replace_follower(**changes):
            changed = follower._replace(**changes)
            return state._replace(followers=(changed, other) if index == 0 else (other, changed))

        name = f"follower {index}"
        if other.can_vote:
            yield f"{name} loses its disk", replace_follower(is_connected=False, can_vote=False, is_logged=False)
        if not follower.is_connected:
            if state.is_committed or not state.is_logged or "synchronization_waits_for_commit" not in rules:
                yield f"{name} is synchronized to the leader's committed log", replace_follower(
                    is_connected=True, can_vote=True, is_logged=state.is_committed, has_announcement=False)
            continue
        yield f"{name} disconnects", replace_follower(is_connected=False)
        yield f"{name} logs", replace_follower(is_logged=True)
        if state.is_logged:
            yield f"{name} receives the announcement", replace_follower(has_announcement=True)
        if follower.is_logged and (state.is_logged or other.is_logged):
            yield f"leader commits with {name}", state._replace(is_logged=True, is_committed=True, is_visible=True)
        if (follower.has_announcement or "follower_waits_for_leader_log" not in rules) and (
                follower.is_logged or "follower_waits_for_own_log" not in rules):
            yield f"{name} commits early", state._replace(is_visible=True)


def find_violation(state):
    stale_voter_count = (not state.is_logged) + sum(
        follower.can_vote and not follower.is_logged for follower in state.followers)
    return "durability" if state.is_visible and stale_voter_count >= 2 else None


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--trace", action="store_true", help="print each counterexample")
    arguments = parser.parse_args()
    results = []
    for removed_rule in [None, *sorted(ALL_RULES)]:
        rules = ALL_RULES - {removed_rule}
        result = search_states(State(), lambda state: generate_steps(rules, state), find_violation)
        results.append(report_result(result, removed_rule, removed_rule and "durability", arguments.trace))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
