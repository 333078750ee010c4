"""Clients that record what they send to a cluster and what they get back."""

import itertools
import time

from history_checker import (ALREADY_EXISTS, NOT_FOUND, OK, UNKNOWN, Operation, apply_to_directory,
                             apply_to_log)
from local_cluster import KIB, RETRYABLE_EXIT_STATUS, generate_bytes

ID_BYTES = 8
RECORD_BYTES = 5000
CORRUPT = "corrupt"
ERROR_RESULTS = {b"no such file": NOT_FOUND, b"already exists": ALREADY_EXISTS}


def encode_content(content_id, size=None):
    """Without `size`, the content has one to several blocks or chunks, depending on its id."""
    size = size or [100, 70 * KIB, 1100 * KIB][content_id % 3]
    return content_id.to_bytes(ID_BYTES) + generate_bytes(size - ID_BYTES, content_id)


def decode_content(content, size=None):
    content_id = int.from_bytes(content[:ID_BYTES])
    return content_id if content == encode_content(content_id, size) else CORRUPT


class RecordedObject:
    """A part of the namespace with its own history. Any thread may run operations."""

    def __init__(self, cluster, path):
        self.cluster = cluster
        self.path = path
        self.history = []
        self.content_ids = itertools.count()
        self.unexpected_errors = []

    def record_command(self, name, arguments, command, stdin=b"", decode_output=lambda _: OK,
                       timeout="60s"):
        start_time = time.monotonic()
        process = self.cluster.try_command(*command, "--timeout", timeout, stdin=stdin)
        end_time = time.monotonic()
        error_results = [result for text, result in ERROR_RESULTS.items() if text in process.stderr]
        if process.returncode == 0 or error_results:
            result = error_results[0] if process.returncode else decode_output(process.stdout)
            self.history.append(Operation(name, arguments, result, start_time, end_time))
        elif b"may or may not" in process.stderr:
            self.history.append(Operation(name, arguments, UNKNOWN, start_time))
        elif process.returncode != RETRYABLE_EXIT_STATUS and not any(
                text in process.stderr for text in (b"no progress", b"nothing was stored")):
            self.unexpected_errors.append((command, process.returncode, process.stderr))


class RecordedDirectory(RecordedObject):
    NAMES = ["a", "b"]
    apply_operation = staticmethod(apply_to_directory)

    def create_object(self):
        self.cluster.run_command("mkdir", self.path)

    def read_file(self, name, **options):
        self.record_command("read", (name,), ["cat", f"{self.path}/{name}"],
                            decode_output=decode_content, **options)

    def read_state(self):
        for name in self.NAMES:
            self.read_file(name)

    def run_operation(self, generator, timeout):
        name, other_name = generator.sample(self.NAMES, 2)
        path = f"{self.path}/{name}"
        kind = generator.choice(["create", "overwrite", "rename", "remove", "read", "read", "read"])
        if kind == "read":
            self.read_file(name, timeout=timeout)
        elif kind == "remove":
            self.record_command(kind, (name,), ["rm", "--purge", path], timeout=timeout)
        elif kind == "rename":
            self.record_command(kind, (name, other_name), [
                "mv", "--overwrite", "-T", path, f"{self.path}/{other_name}"], timeout=timeout)
        else:
            content_id = next(self.content_ids)
            flags = ["--overwrite"] if kind == "overwrite" else []
            self.record_command(kind, (name, content_id), ["put", *flags, "-", path],
                                stdin=encode_content(content_id), timeout=timeout)


class RecordedLog(RecordedObject):
    apply_operation = staticmethod(apply_to_log)

    def create_object(self):
        self.cluster.write_file(self.path, b"")

    def read_state(self, **options):
        self.record_command("read", (), ["cat", self.path], decode_output=lambda content: tuple(
            decode_content(content[offset:offset + RECORD_BYTES], RECORD_BYTES)
            for offset in range(0, len(content), RECORD_BYTES)), **options)

    def run_operation(self, generator, timeout):
        if generator.random() < 0.4:
            self.read_state(timeout=timeout)
            return
        content_id = next(self.content_ids)
        self.record_command("append", (content_id,), ["append", "--record", "-", self.path],
                            stdin=encode_content(content_id, RECORD_BYTES),
                            decode_output=lambda output: int(output) / RECORD_BYTES,
                            timeout=timeout)
