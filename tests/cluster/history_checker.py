"""A linearizability checker (Wing and Gong, with memoization) and its two sequential models."""

import math
from dataclasses import dataclass

OK = "ok"
NOT_FOUND = "not found"
ALREADY_EXISTS = "already exists"
UNKNOWN = "unknown"


@dataclass
class Operation:
    """An operation that failed without effect is not part of a history."""

    name: str
    arguments: tuple
    result: object
    start_time: float
    # Infinite if the result is UNKNOWN: the operation may take effect at any later time, or never.
    end_time: float = math.inf


def apply_to_directory(state, operation):
    """Returns (new state, result). `state` is a frozenset of (file name, content id)."""
    files = dict(state)
    name, *arguments = operation.arguments
    if operation.name == "create" and name in files:
        return state, ALREADY_EXISTS
    if operation.name in ["create", "overwrite"]:
        files[name] = arguments[0]
    elif name not in files:
        return state, NOT_FOUND
    elif operation.name == "read":
        return state, files[name]
    elif operation.name == "rename":
        files[arguments[0]] = files.pop(name)
    else:
        del files[name]
    return frozenset(files.items()), OK


def apply_to_log(state, operation):
    """Returns (new state, result). `state` is the tuple of the content ids of the records."""
    if operation.name == "read":
        return state, state
    return (*state, operation.arguments[0]), len(state)


def find_violation(history, apply_operation):
    """Returns None, or the first operation that no order explains which starts from no data."""
    history = sorted(history, key=lambda operation: operation.end_time)
    # A search node has the index of the first operation that is not in the order, the indexes of
    # the later ones that are, and the state.
    stack = [(0, frozenset(), ())]
    visited_nodes = set(stack)
    furthest_index = 0
    candidates = [[index for index in range(first_index, len(history))
                   if history[index].start_time <= first.end_time]
                  for first_index, first in enumerate(history)]
    while stack:
        first_index, ordered_indexes, state = stack.pop()
        if first_index == len(history) or history[first_index].result == UNKNOWN:
            return None
        furthest_index = max(furthest_index, first_index)
        for index in reversed(candidates[first_index]):
            if index in ordered_indexes:
                continue
            next_state, result = apply_operation(state, history[index])
            if history[index].result not in (result, UNKNOWN):
                continue
            next_index, next_indexes = first_index, ordered_indexes | {index}
            while next_index in next_indexes:
                next_index, next_indexes = next_index + 1, next_indexes - {next_index}
            if (node := (next_index, next_indexes, next_state)) not in visited_nodes:
                visited_nodes.add(node)
                stack.append(node)
    return history[furthest_index]
