"""Random changes of a small tree with fixed names, and downloads of trees."""

import hashlib
import subprocess
import tempfile
import time
from pathlib import Path

from .history import INDEFINITE_OUTCOMES
from .interfaces import MIB, run_command

DIRECTORIES = ("d0", "d1", "d2")
FILES = ("f0", "f1", "f2")
SIZES = (1000, 1000, 60_000, 60_000, 5 * MIB)
MAX_ATTEMPT_COUNT = 4


def fill_tree(client, workload, root, identity):
    """Creates `root` and all but one of DIRECTORIES. Returns whether every request succeeded."""
    requests = [("mkdir", root, 0)]
    for directory in DIRECTORIES[:-1]:
        requests.append(("mkdir", f"{root}/{directory}", 0))
        requests += [("create", f"{root}/{directory}/{name}", client.random.choice(SIZES))
                     for name in FILES]
    return all(client.execute(workload, *request, identity=identity)["outcome"] == "ok"
               for request in requests)


def change_tree(client, workload, root, identity, request_count):
    """Returns False after an indefinite outcome, because that change can be applied later."""
    is_definite = True
    for _ in range(request_count):
        directories = client.random.sample(DIRECTORIES, 2)
        path, destination = (f"{root}/{name}/{client.random.choice(FILES)}" for name in directories)
        kind = client.random.choice((
            "replace", "replace", "write", "append_record", "remove", "rename", "rename_over",
            "rename_directory"))
        size = {"replace": client.random.choice(SIZES), "write": 500, "append_record": 500}
        if kind == "rename_directory":
            kind, path, destination = "rename", *(f"{root}/{name}" for name in directories)
        elif kind == "remove" and client.supports_kind("delete"):
            kind = client.random.choice(("remove", "delete"))
        event = client.execute(
            workload, kind, path, size.get(kind, 0), identity=identity, destination=destination)
        is_definite &= event["outcome"] not in INDEFINITE_OUTCOMES
    return is_definite


def record_command(environment, identity, *arguments):
    """The exit status is None after a hang."""
    start = time.monotonic()
    try:
        process = run_command(environment.binary, environment.get_config(identity), *arguments)
        result = {"exit_status": process.returncode, "output": process.stdout.decode(),
                  "message": process.stderr.decode()}
    except subprocess.TimeoutExpired:
        result = {"exit_status": None, "output": "", "message": ""}
    return {"command": arguments[0], "start": start, "end": time.monotonic(), **result}


def repeat_command(environment, identity, *arguments):
    """Returns the results of all attempts. Only the last can have succeeded or hung."""
    results = []
    while len(results) < MAX_ATTEMPT_COUNT and (not results or results[-1]["exit_status"]):
        results.append(record_command(environment, identity, *arguments))
    return results


def compute_digest(data):
    return f"{len(data)} {hashlib.sha256(data).hexdigest()[:16]}"


def download_tree(environment, identity, root, describe_file=compute_digest):
    """Returns the results of all attempts, and the files by relative path or None."""
    results = []
    while len(results) < MAX_ATTEMPT_COUNT and (not results or results[-1]["exit_status"]):
        with tempfile.TemporaryDirectory(dir=environment.private_directory) as directory:
            results.append(
                record_command(environment, identity, "get", "-r", f"{root}/.", directory))
            if results[-1]["exit_status"] == 0:
                return results, {
                    str(path.relative_to(directory)): describe_file(path.read_bytes())
                    for path in Path(directory).rglob("*") if path.is_file()}
    return results, None
