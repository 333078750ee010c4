"""Requests that restricted keys must not make, and attacks that the documented recovery undoes."""

import contextlib
import datetime
import re
import time

from .client import Client
from .tree_changes import change_tree, download_tree, fill_tree, record_command, repeat_command

# The options of each identity's key. None of them may make the requests of FORBIDDEN_KINDS.
KEY_OPTIONS = {
    "read_only": ("--read-only",),
    "other_path": ("--path", "/{team}/restriction/fil"),
    "no_purge": ("--no-purge",),
}
MUTATIONS = ("replace", "write", "append", "append_record", "remove", "delete", "purge", "rename")
FORBIDDEN_KINDS = {
    "read_only": MUTATIONS, "other_path": (*MUTATIONS, "read", "snapshot"), "no_purge": ("purge",)}
# Separates the time that the recovery restores from the changes before and after it.
CLOCK_MARGIN_SECONDS = 1


def attempt_forbidden_requests(environment, client):
    path = f"{client.root}/restriction/file"
    for identity, kinds in FORBIDDEN_KINDS.items():
        for _ in range(3):
            kind = client.random.choice(list(filter(client.supports_kind, kinds)))
            size = 1000 if kind in ("replace", "write", "append", "append_record") else 0
            # The destination is the only path that the key of "other_path" may write.
            client.execute("restriction", kind, path, size, identity=identity,
                           destination=f"{client.root}/restriction/fil")
        client.history.write_event("forbidden_command", identity=identity, **record_command(
            environment, identity, "team", "key", "create", environment.team, "--client-config",
            environment.get_config(client.create_token())))


def record_attack(environment, name, is_required=False):
    """Writes an event of type "recovery", unless a fault has stopped the steps before it."""
    with contextlib.closing(Client(environment, name)) as client:
        root = f"{client.root}/attack/{name}"
        creation = record_command(
            environment, "owner", "team", "key", "create", environment.team, "--no-purge", "--path",
            root, "--client-config", environment.get_config(name))
        expected_files = None
        if creation["exit_status"] == 0 and fill_tree(client, "attack", root, "owner"):
            expected_files = download_tree(environment, "owner", root)[1]
        if expected_files is None:
            return
        time.sleep(CLOCK_MARGIN_SECONDS)
        recovery_time = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(CLOCK_MARGIN_SECONDS)
        for _ in range(3):
            change_tree(client, "attack", root, name, 8)
            for arguments in (("trash", "purge", root), ("undelete", "-r", "--oldest", root)):
                client.history.write_event(
                    "key_command", identity=name, **record_command(environment, name, *arguments))
        if client.random.random() < 0.3:
            record_command(environment, name, "rm", "-r", root)
        attacked_files = download_tree(environment, "owner", root)[1]
        key_id = re.search(r"key (\d+)", creation["output"] + creation["message"])[1]
        revocation = repeat_command(
            environment, "owner", "team", "key", "revoke", environment.team, "--id", key_id)
        if revocation[-1]["exit_status"] != 0:
            return
        client.execute("restriction", "replace", f"{root}/d0/f0", 1000, identity=name)
        results = repeat_command(environment, "owner", "undelete", "-r", "--oldest",
                                 "--deleted-after", recovery_time, root)
        downloads, files = download_tree(environment, "owner", root)
        client.history.write_event(
            "recovery", path=root, expected_files=expected_files, attacked_files=attacked_files,
            files=files, results=results, downloads=downloads, is_required=is_required)
        record_command(environment, "owner", "rm", "-r", "--purge", root)
        record_command(environment, "owner", "trash", "purge", root)


def run_restricted_keys(environment, client, deadline):
    while time.monotonic() < deadline:
        attempt_forbidden_requests(environment, client)
        record_attack(environment, client.create_token())
        time.sleep(client.random.uniform(0, 4))
