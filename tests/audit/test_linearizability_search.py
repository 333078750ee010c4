"""The pruned search agrees with an exhaustive one on random small histories."""

import math
import random

from auditor.history import INDEFINITE_OUTCOMES
from auditor.linearizability import (
    apply_operation, find_unexplained_operation, get_permitted_outcomes)

KINDS = ("create", "replace", "replace", "write", "read", "read", "read", "list", "rename",
         "rename_over", "snapshot", "remove", "delete")
PATHS = ("/a", "/b", "/c")


def is_linearizable(operations, files):
    """Tries every order of every subset of the operations that contains the definite ones."""
    first_end = min((item["end"] for item in operations
                     if item["outcome"] not in INDEFINITE_OUTCOMES), default=math.inf)
    return first_end == math.inf or any(
        item["start"] <= first_end and (result := apply_operation(files, item)) is not None
        and is_linearizable([other for other in operations if other is not item], result)
        for item in operations)


def create_history(generator):
    """Returns a sequential execution with overlapping intervals and up to two altered results."""
    files, history = {}, []
    paths = PATHS[:generator.randint(2, 3)]
    for index in range(generator.randint(2, 9)):
        path, destination = generator.sample(paths, 2)
        item = {"kind": generator.choice(KINDS), "path": path, "destination": destination,
                "token": index + 1, "names": [name[1:] for name in files],
                "start": index - generator.randint(0, 2), "end": index + generator.randint(0, 2)}
        item["outcome"] = min(get_permitted_outcomes(files, item))
        if item["kind"] == "read" and path in files:
            item["tokens"] = [files[path]]
        is_unknown = generator.random() < 0.35
        if not is_unknown or generator.random() < 0.6:
            files = apply_operation(files, item)
        history.append({**item, "outcome": "unknown"} if is_unknown else item)
    for item in generator.sample(history, generator.randint(0, 2)):
        item.update(outcome=generator.choice(("ok", "ok", "not_found", "exists", "refused")))
        if item["kind"] == "read":
            item["tokens"] = [generator.randint(1, len(history))]
    return history


def compare_searches(seeds):
    """Returns the number of linearizable histories."""
    linearizable_count = 0
    for seed in seeds:
        history = create_history(random.Random(seed))
        expected = is_linearizable(
            [item for item in history if item["outcome"] != "refused"
             and (item["kind"], item["outcome"]) != ("read", "unknown")], {})
        assert (find_unexplained_operation(history) is None) == expected, f"seed={seed}"
        linearizable_count += expected
    return linearizable_count


def test_pruned_search_agrees_with_exhaustive_search():
    assert 1000 < compare_searches(range(5000)) < 4000
