"""Searches for a sequential order of the operations on a group of files (Wing and Gong)."""

import collections
import posixpath

from .history import INDEFINITE_OUTCOMES

READ_KINDS = ("read", "reread", "list")
COPY_KINDS = ("rename", "rename_over", "snapshot")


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
    if kind in COPY_KINDS:
        result[operation["destination"]] = files[path]
    if kind in ("rename", "rename_over", "remove", "delete", "purge"):
        result.pop(path, None)
    return result


def select_relevant_operations(history):
    """Drops operations that constrain nothing, and merges the tokens that no read has returned."""
    read_tokens = {token for item in history for token in item.get("tokens", ())}
    return sorted(
        ({**item, "token": item.get("token") if item.get("token") in read_tokens else None}
         for item in history
         if item["outcome"] not in ("refused", "denied")
         and not (item["kind"] in READ_KINDS and item["outcome"] in INDEFINITE_OUTCOMES)),
        key=lambda item: item["start"])


def find_unexplained_operation(history):
    """Returns None if `history` is linearizable, else the operation that no order gets past.

    An operation with an indefinite outcome takes effect at any time after its start, or never.
    Orders that use fewer of those are tried first, and make their supersets redundant.
    """
    operations = select_relevant_operations(history)
    indefinite = [index for index, item in enumerate(operations)
                  if item["outcome"] in INDEFINITE_OUTCOMES]
    definite = sorted(set(range(len(operations))).difference(indefinite),
                      key=lambda index: operations[index]["end"])
    queue = collections.deque([(tuple(definite), frozenset(), {})])
    visited = collections.defaultdict(list)
    furthest_index = definite[0] if definite else None
    while queue:
        pending, used, files = queue.popleft()
        if not pending:
            return None
        used_sets = visited[pending, frozenset(files.items())]
        if any(other <= used for other in used_sets):
            continue
        used_sets.append(used)
        end = operations[pending[0]]["end"]
        if end > operations[furthest_index]["end"]:
            furthest_index = pending[0]
        for index in reversed(pending):
            if operations[index]["start"] <= end:
                if (result := apply_operation(files, operations[index])) is not None:
                    remaining = tuple(other for other in pending if other != index)
                    queue.appendleft((remaining, used, result))
        for index in select_distinct_operations(operations, indefinite, used, end):
            if (result := apply_operation(files, operations[index])) not in (None, files):
                queue.append((pending, used | {index}, result))
    return operations[furthest_index]


def select_distinct_operations(operations, indexes, used, latest_start):
    """Of unused operations with the same effect, returns only the first."""
    index_by_effect = {}
    for index in indexes:
        item = operations[index]
        if index not in used and item["start"] <= latest_start:
            destination = item["destination"] if item["kind"] in COPY_KINDS else None
            effect = (item["kind"], item["path"], destination, item["token"])
            index_by_effect.setdefault(effect, index)
    return index_by_effect.values()
