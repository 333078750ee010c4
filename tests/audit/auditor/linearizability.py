"""Searches for a sequential order of the operations on a group of files (Wing and Gong)."""

import math
import posixpath

from .history import INDEFINITE_OUTCOMES

READ_KINDS = ("read", "reread", "list")


def get_permitted_outcomes(files, operation):
    """`files` maps each existing path to the token of its content."""
    kind, path = operation["kind"], operation["path"]
    errors = set()
    if kind not in ("create", "replace", "delete", "list") and path not in files:
        errors.add("not_found")
    if kind == "create" and path in files:
        errors.add("exists")
    if kind in ("rename", "snapshot") and operation["destination"] in files:
        errors.add("exists")
    return errors or {"ok"}


def apply_operation(files, operation):
    """Returns the next state, or None if the recorded result is impossible in state `files`."""
    outcome = "ok" if operation["outcome"] in INDEFINITE_OUTCOMES else operation["outcome"]
    if outcome not in get_permitted_outcomes(files, operation):
        return None
    if outcome != "ok":
        return files
    kind, path = operation["kind"], operation["path"]
    if kind == "list":
        expected_names = sorted(map(posixpath.basename, files))
        return files if sorted(operation["names"]) == expected_names else None
    if kind in READ_KINDS:
        return files if operation["tokens"] == [files[path]] else None
    result = dict(files)
    if kind in ("create", "replace", "write"):
        result[path] = operation["token"]
    if kind in ("rename", "rename_over", "snapshot"):
        result[operation["destination"]] = files[path]
    if kind in ("rename", "rename_over", "remove", "delete", "purge"):
        result.pop(path, None)
    return result


def find_unexplained_operation(history):
    """Returns None if `history` is linearizable, else the operation that no order gets past.

    An operation with an indefinite outcome takes effect at any time after its start, or never.
    """
    operations = sorted(
        (item for item in history
         if item["outcome"] not in ("refused", "denied")
         and not (item["kind"] in READ_KINDS and item["outcome"] in INDEFINITE_OUTCOMES)),
        key=lambda item: item["start"])
    ends = [math.inf if item["outcome"] in INDEFINITE_OUTCOMES else item["end"]
            for item in operations]
    stack = [(tuple(range(len(operations))), {})]
    visited = set()
    furthest_index = None
    while stack:
        pending, files = stack.pop()
        first_index = min(pending, key=ends.__getitem__, default=None)
        if first_index is None or ends[first_index] == math.inf:
            return None
        if furthest_index is None or ends[first_index] > ends[furthest_index]:
            furthest_index = first_index
        candidates = [index for index in pending if operations[index]["start"] <= ends[first_index]]
        # The last one pushed, which is the first to end, is tried first.
        for index in sorted(candidates, key=ends.__getitem__, reverse=True):
            next_files = apply_operation(files, operations[index])
            if next_files is None:
                continue
            next_pending = tuple(other for other in pending if other != index)
            key = (next_pending, frozenset(next_files.items()))
            if key not in visited:
                visited.add(key)
                stack.append((next_pending, next_files))
    return operations[furthest_index]
