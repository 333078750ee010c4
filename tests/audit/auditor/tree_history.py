"""The states of the mirrored tree, from the sequential changes that mirror_writer.py records."""

import math


class TreeHistory:
    def __init__(self, changes):
        self._changes = changes
        self._start_by_version = {
            (path, tuple(tokens)): change["start"]
            for change in reversed(changes) for path, tokens in change["changes"].items() if tokens}

    def has_version(self, path, tokens, end):
        """Returns whether `path` may have had `tokens` before the time `end`."""
        return self._start_by_version.get((path, tuple(tokens)), math.inf) < end

    def has_state(self, files, start, end):
        """Returns whether the tree may have equalled `files` at one time from `start` to `end`.

        A path is not compared from the start of a change of it with an indefinite outcome."""
        state = {}
        indefinite_paths = set()
        for change in [*self._changes, {"start": math.inf, "end": math.inf}]:
            # `state` lasts at most until the end of `change`.
            if change["end"] >= start and state == {
                    path: tokens for path, tokens in files.items() if path not in indefinite_paths}:
                return True
            if change["start"] > end:
                break
            for path, tokens in change["changes"].items():
                state.pop(path, None)
                if not change["is_acknowledged"]:
                    indefinite_paths.add(path)
                elif tokens:
                    state[path] = tokens
        return False
