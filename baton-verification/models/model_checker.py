"""The breadth-first search and the result line that the models share."""

from collections import deque


def search_states(initial, generate_steps, find_violation):
    """Returns (state count, violated invariant or None, shortest trace).

    generate_steps(state) yields (label, successor); find_violation(state) returns a name or None.
    """
    parents, queue = {initial: None}, deque([initial])
    while queue:
        state = queue.popleft()
        if violation := find_violation(state):
            trace = []
            while (parent := parents[state]) is not None:
                trace.append(next(label for label, successor in generate_steps(parent) if successor == state))
                state = parent
            return len(parents), violation, trace[::-1]
        for _, successor in generate_steps(state):
            if successor not in parents:
                parents[successor] = state
                queue.append(successor)
    return len(parents), None, []


def report_result(result, removed_rule, expected_violation, prints_trace):
    """Prints the result of search_states and returns whether it has expected_violation."""
    state_count, violation, trace = result
    print(f"removed_rule={removed_rule} state_count={state_count} violation={violation} step_count={len(trace)}")
    if trace and (prints_trace or removed_rule is None):
        print("\n".join(f"    {label}" for label in trace))
    return violation == expected_violation
