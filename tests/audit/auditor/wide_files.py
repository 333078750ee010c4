"""Files that are striped over many chains, changed by streams, and read by many processes at once.

A file is a sequence of equal blocks. Each change is an event of type "wide_write", and each read
one of type "wide_read".
"""

import functools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import content
from .history import select_events
from .interfaces import MIB, run_command

BLOCK_SIZE = 2 * MIB
CREATED_BLOCK_COUNT = 32
CHANGED_BLOCK_COUNT = 12
# Three readers of one block make its chunk popular.
READER_COUNT = 8
ROUND_SECONDS = 15
COMPACTION_TIMEOUT_SECONDS = 45


def run_owner_command(environment, *arguments, data=b""):
    """Returns the standard output and the result, whose exit status is None after a hang."""
    try:
        process = run_command(
            environment.binary, environment.get_config("owner"), *arguments, data=data)
    except subprocess.TimeoutExpired:
        return b"", {"exit_status": None}
    return process.stdout, {"exit_status": process.returncode,
                            "message": process.stderr.decode(errors="replace")}


def record_reads(environment, client, path, is_final=False):
    decode_blocks = functools.cache(content.decode_blocks)
    with ThreadPoolExecutor(READER_COUNT) as pool:
        for data, result in pool.map(lambda _: run_owner_command(environment, "cat", path),
                                     range(READER_COUNT)):
            client.history.write_event(
                "wide_read", path=path, is_final=is_final, **result, **decode_blocks(data))


def record_write(environment, client, path, block_index, block_count, *arguments):
    """Writes new blocks from `block_index` on. Returns whether that was acknowledged."""
    tokens = [client.create_token() for _ in range(block_count)]
    data = b"".join(content.encode_block(token, BLOCK_SIZE) for token in tokens)
    result = run_owner_command(environment, *arguments, data=data)[1]
    client.history.write_event(
        "wide_write", path=path, block_index=block_index, tokens=tokens, **result)
    return result["exit_status"] == 0


def record_snapshot(environment, client, source, path):
    result = run_owner_command(environment, "snapshot", source, path)[1]
    client.history.write_event("wide_write", path=path, source=source, **result)
    return result["exit_status"] == 0


def record_overwrite(environment, client, path, block_index):
    return record_write(environment, client, path, block_index, CHANGED_BLOCK_COUNT, "write",
                        "--non-atomic", "-", path, "--offset", str(block_index * BLOCK_SIZE))


def record_layout(environment, client, path):
    """Returns the chunk ids of `path`, or None after an error."""
    output, result = run_owner_command(environment, "locate", "--json", path)
    if result["exit_status"] != 0:
        return None
    chunk_ids = [extent["chunk_id"] for extent in json.loads(output)]
    client.history.write_event("wide_layout", path=path, chunk_ids=chunk_ids)
    return chunk_ids


def record_changes(environment, client, path):
    """Returns whether all changes were acknowledged. It ends at the first other one."""
    if not record_write(environment, client, path, 0, CREATED_BLOCK_COUNT, "put", "-", path):
        return False
    # The caches then hold bytes that the overwrites replace.
    record_reads(environment, client, path)
    block_index = client.random.randrange(CREATED_BLOCK_COUNT)
    # The second overwrite leaves one block of the first, whose chunk compaction then rewrites.
    return (record_write(environment, client, path, CREATED_BLOCK_COUNT, CHANGED_BLOCK_COUNT,
                         "append", "-", path)
            and record_snapshot(environment, client, path, f"{path}-snapshot")
            and record_overwrite(environment, client, path, block_index)
            and record_overwrite(environment, client, path, block_index + 1))


def record_purge(environment, client, path):
    for purged_path in (path, f"{path}-snapshot"):
        record_reads(environment, client, purged_path)
        client.history.write_event("wide_purge", path=purged_path)
        run_owner_command(environment, "rm", "--purge", purged_path)


def run_wide_files(environment, client, deadline):
    """Keeps the first complete file until the end, and each other one until the next."""
    kept_paths = []
    while (start := time.monotonic()) < deadline:
        path = f"{client.root}/wide/{client.create_token()}"
        if not record_changes(environment, client, path):
            record_purge(environment, client, path)
            continue
        record_layout(environment, client, path)
        record_reads(environment, client, path)
        kept_paths.append(path)
        if len(kept_paths) > 2:
            record_purge(environment, client, kept_paths.pop(1))
        time.sleep(max(0, min(start + ROUND_SECONDS, deadline) - time.monotonic()))


def record_final_reads(environment, client, events):
    """Compaction yields to the repairs of a short run, so this first gives it time."""
    deadline = time.monotonic() + COMPACTION_TIMEOUT_SECONDS
    for layout in select_events(events, "wide_layout")[:1]:
        while (record_layout(environment, client, layout["path"]) == layout["chunk_ids"]
               and time.monotonic() < deadline):
            time.sleep(1)
    paths = {item["path"] for item in select_events(events, "wide_write")}
    for path in sorted(paths - {item["path"] for item in select_events(events, "wide_purge")}):
        record_layout(environment, client, path)
        record_reads(environment, client, path, is_final=True)
