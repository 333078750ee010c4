"""Large files that stay long enough to be encoded, and changes of the storage classes.

The files are objects and streams like those of the other clients, so the same checks apply.
"""

import json
import time

from .interfaces import MIB

# The last one changes its class during the run.
DIRECTORIES = ("archive/standard", "archive/cold", "archive/converted")
CONVERTED_DIRECTORIES = (*["archive/converted"] * 3, "object", "stream", "wide", "mirror")
COLD_DIRECTORIES = ("archive/cold", "archive/converted", "stream", "wide")
RULES = (*[("cold",)] * 3, ("cold", "--after", "20s"), ("standard",), ("inherit",))
RULE_INTERVAL_SECONDS = 12
# By directory. A cluster without the cold class gets only the first ones.
INITIAL_FILE_COUNTS = (8, 20, 12)
MAX_FILE_COUNT = 70
MAX_STREAM_APPEND_COUNT = 5


def set_storage_class(environment, history, directory, *rule):
    path = f"/{environment.team}/{directory}"
    process = environment.run_as_administrator("storage-class", path, *rule)
    history.write_event("storage_rule", path=path, rule=rule, exit_status=process.returncode)
    return process.returncode == 0


def list_files(environment, directory):
    """Returns no path after an error."""
    process = environment.run_as_administrator("ls", "--json", f"/{environment.team}/{directory}")
    return [] if process.returncode else [entry["path"] for entry in json.loads(process.stdout)]


def create_file(client, directory):
    path = f"{client.root}/{directory}/{client.create_token()}"
    size = client.random.choice((4, 8, 8, 12)) * MIB - client.random.randrange(100_000)
    client.execute("object", "create", path, size, group=path)
    return path


def create_files(environment, client):
    """Returns their paths."""
    file_counts = INITIAL_FILE_COUNTS[:None if environment.has_cold_class else 1]
    if environment.has_cold_class:
        for directory in COLD_DIRECTORIES:
            if not set_storage_class(environment, client.history, directory, "cold"):
                raise RuntimeError(f"cannot set the cold class on directory={directory}")
    return [create_file(client, directory)
            for directory, file_count in zip(DIRECTORIES, file_counts) for _ in range(file_count)]


def run_archive(client, paths, deadline):
    """Reads the files, and replaces them in random order, which leaves vacancies in stripes."""
    while time.monotonic() < deadline:
        path = client.random.choice(paths)
        read = client.execute("object", "read", path, group=path)
        if client.random.random() < 0.2:
            if len(paths) >= MAX_FILE_COUNT and read["outcome"] in ("ok", "not_found"):
                client.execute("object", "purge", path, group=path)
                paths.remove(path)
            paths.append(create_file(client, client.random.choice(DIRECTORIES)))
        time.sleep(client.random.expovariate(1 / 0.4))


def run_conversions(environment, client, deadline):
    """Changes rules, and appends to files whose earlier bytes may have become cold."""
    path = None
    append_count = MAX_STREAM_APPEND_COUNT
    while time.monotonic() < deadline:
        if append_count == MAX_STREAM_APPEND_COUNT:
            path, append_count = f"{client.root}/stream/{client.create_token()}", 0
        outcome = client.execute("stream", "append", path, 3 * MIB)["outcome"]
        append_count = append_count + 1 if outcome == "ok" else MAX_STREAM_APPEND_COUNT
        time.sleep(max(0, min(RULE_INTERVAL_SECONDS, deadline - time.monotonic())))
        client.execute("stream", "read", path)
        set_storage_class(environment, client.history, client.random.choice(CONVERTED_DIRECTORIES),
                          *client.random.choice(RULES))
