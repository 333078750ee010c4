"""The only writer of the tree that is mirrored. Its record determines every state of that tree.

Each event of type "tree_change" maps the affected paths to their new tokens, or to None.
"""

import math
import time

from .history import INDEFINITE_OUTCOMES
from .interfaces import MIB

DIRECTORY_COUNT = 3
MAX_FILE_COUNT = 16
MAX_FILE_SIZE = 6 * MIB
MAX_ATOMIC_WRITE_SIZE = 500_000


class MirrorWriter:
    def __init__(self, client):
        self._client = client
        self._random = client.random
        self._root = f"{client.root}/mirror"
        self._directories = []
        # The tokens of each file, by its path below the root.
        self._files = {}
        self._block_sizes = {}

    def run_step(self):
        if len(self._directories) < DIRECTORY_COUNT:
            directory = self._client.create_token()
            if self._execute("mkdir", directory)["outcome"] == "ok":
                self._directories.append(directory)
        elif len(self._files) < MAX_FILE_COUNT:
            self._write_file("create", self._create_path())
        else:
            kind = self._random.choice((
                "replace", "write", "write", "append_record", "append_record", "remove", "purge",
                "rename", "rename_over", "snapshot", "rename_directory"))
            path, other_path = self._random.sample(sorted(self._files), 2)
            if kind in ("replace", "write", "append_record"):
                self._write_file(kind, path)
            elif kind in ("remove", "purge"):
                self._record_change(self._execute(kind, path), {path: None})
            elif kind == "rename_directory":
                self._rename_directory()
            else:
                destination = other_path if kind == "rename_over" else self._create_path()
                changes = {} if kind == "snapshot" else {path: None}
                self._record_change(self._execute(kind, path, destination=destination),
                                    {**changes, destination: self._files[path]})

    def _create_path(self):
        return f"{self._random.choice(self._directories)}/{self._client.create_token()}"

    def _choose_size(self, maximum):
        return int(math.exp(self._random.uniform(math.log(1000), math.log(maximum))))

    def _execute(self, kind, path, size=0, destination=""):
        return self._client.execute(
            "mirror", kind, f"{self._root}/{path}", size, destination=f"{self._root}/{destination}",
            preferred=self._random.choice(("library", "cli")))

    def _write_file(self, kind, path):
        tokens = self._files.get(path, [])
        if kind == "write":
            size = self._block_sizes[tokens[0]]
            if size > MAX_ATOMIC_WRITE_SIZE:
                return
        else:
            size = self._choose_size(
                MAX_ATOMIC_WRITE_SIZE if kind == "append_record" else MAX_FILE_SIZE)
        event = self._execute(kind, path, size)
        token = event["token"]
        self._block_sizes[token] = size
        new_tokens = {"write": [token, *tokens[1:]], "append_record": [*tokens, token]}
        self._record_change(event, {path: new_tokens.get(kind, [token])})

    def _rename_directory(self):
        directory, new_directory = self._directories.pop(0), self._client.create_token()
        changes = {}
        for path, tokens in self._files.items():
            if path.startswith(f"{directory}/"):
                changes.update({path: None, path.replace(directory, new_directory, 1): tokens})
        event = self._execute("rename", directory, destination=new_directory)
        self._record_change(event, changes)
        if event["outcome"] not in INDEFINITE_OUTCOMES:
            self._directories.append(new_directory if event["outcome"] == "ok" else directory)

    def _record_change(self, event, changes):
        """A change with an indefinite outcome can apply later, so its paths are not used again.

        Neither are their directories renamed again, because those paths would move with them."""
        is_acknowledged = event["outcome"] == "ok"
        if not is_acknowledged and event["outcome"] not in INDEFINITE_OUTCOMES:
            return
        self._client.history.write_event(
            "tree_change", start=event["start"], end=event["end"], changes=changes,
            is_acknowledged=is_acknowledged)
        for path, tokens in changes.items():
            if is_acknowledged and tokens:
                self._files[path] = tokens
            else:
                self._files.pop(path, None)
        if not is_acknowledged:
            directories = {path.split("/")[0] for path in changes}
            self._directories = [item for item in self._directories if item not in directories]


def run_mirror_writer(client, deadline):
    writer = MirrorWriter(client)
    while time.monotonic() < deadline:
        writer.run_step()
        time.sleep(client.random.expovariate(1 / 0.1))
