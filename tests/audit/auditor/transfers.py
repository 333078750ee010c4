"""Resumable uploads and downloads that are paused or killed, and repeated meanwhile.

Each round records an event of type "upload" and one of type "download".
"""

import contextlib
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from . import content
from .history import select_events
from .interfaces import CLIENT_TIMEOUT_SECONDS, HANG_TIMEOUT_SECONDS, MIB

BLOCK_SIZE = 8 * MIB
# The smallest size at which the commands resume.
FILE_SIZE = 256 * MIB
ROUND_SECONDS = 60
MAX_ATTEMPT_COUNT = 3
# The counters of /proc/PID/io that show how much of the local file a command has transferred.
COUNTER_NAMES = {"put": "rchar", "get": "wchar"}


def start_command(environment, *arguments, stdout=subprocess.DEVNULL):
    return subprocess.Popen(
        [environment.binary, "--config", environment.get_config("owner"), "--timeout",
         f"{CLIENT_TIMEOUT_SECONDS}s", *arguments],
        stdout=stdout, stderr=subprocess.PIPE, text=True)


def wait_for_result(process, timeout_seconds=HANG_TIMEOUT_SECONDS):
    """The exit status is None after a hang."""
    try:
        message = process.communicate(timeout=timeout_seconds)[1]
    except subprocess.TimeoutExpired:
        process.kill()
        return {"exit_status": None, "message": process.communicate()[1]}
    return {"exit_status": process.returncode, "message": message}


def repeat_command(environment, *arguments):
    """Returns the results of all attempts, of which only the last can be a success."""
    results = []
    while len(results) < MAX_ATTEMPT_COUNT and (not results or results[-1]["exit_status"]):
        results.append(wait_for_result(start_command(environment, *arguments)))
    return results


def get_transferred_bytes(process, command):
    lines = Path(f"/proc/{process.pid}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)[COUNTER_NAMES[command]])


def start_paused_command(environment, random, command, *arguments):
    """Returns a process that has been stopped at a random byte, unless it has ended before."""
    pause_bytes = random.randrange(FILE_SIZE)
    process = start_command(environment, command, *arguments)
    # The counters of a process that has ended are not readable.
    with contextlib.suppress(OSError):
        while process.poll() is None and get_transferred_bytes(process, command) < pause_bytes:
            time.sleep(0.002)
    process.send_signal(signal.SIGSTOP)
    return process


def write_source(client, source):
    """Replaces the content of `source` in the same inode, and returns the new tokens."""
    tokens = [client.create_token() for _ in range(FILE_SIZE // BLOCK_SIZE)]
    with source.open("wb") as file:
        file.writelines(content.encode_block(token, BLOCK_SIZE) for token in tokens)
    return tokens


def record_upload(environment, client, path):
    """The paused upload continues after its repetition has ended and the source has changed."""
    source = environment.private_directory / "transfer-source"
    tokens = write_source(client, source)
    paused = start_paused_command(environment, client.random, "put", source, path)
    try:
        results = repeat_command(environment, "put", source, path)
        # An upload that is paused before it opens the source may publish the later content.
        later_tokens = write_source(client, source)
    finally:
        paused.send_signal(signal.SIGCONT)
    client.history.write_event(
        "upload", path=path, tokens=tokens, later_tokens=later_tokens, results=results,
        paused_result=wait_for_result(paused))
    source.unlink()


def record_download(environment, client, path, is_final=False):
    """Resumes a download that was killed. The event has `tokens` if the local file exists."""
    with tempfile.TemporaryDirectory(dir=environment.private_directory) as output_directory:
        copy = Path(output_directory, "copy")
        killed = start_paused_command(environment, client.random, "get", path, copy)
        killed.kill()
        killed.communicate()
        results = repeat_command(environment, "get", "--overwrite", path, copy)
        blocks = content.decode_blocks(copy.read_bytes()) if copy.exists() else {}
    return client.history.write_event(
        "download", path=path, results=results, is_final=is_final, **blocks)


def record_final_downloads(environment, client, events):
    purged_paths = {item["path"] for item in select_events(events, workload="transfer")}
    for upload in select_events(events, "upload"):
        if upload["path"] not in purged_paths:
            record_download(environment, client, upload["path"], is_final=True)


def run_transfers(environment, client, deadline):
    verified_path = None
    while (start := time.monotonic()) < deadline:
        if verified_path:
            client.execute("transfer", "purge", verified_path)
        path = f"{client.root}/transfer/{client.create_token()}"
        record_upload(environment, client, path)
        verified_path = path if "tokens" in record_download(environment, client, path) else None
        wait_for_result(start_command(environment, "uploads", "abort", "-r", path))
        time.sleep(max(0, min(start + ROUND_SECONDS, deadline) - time.monotonic()))
