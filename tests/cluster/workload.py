"""Concurrent clients that record what was acknowledged, so that it can be verified after faults."""

import random
import threading
import time

from local_cluster import KIB, MIB, generate_bytes, wait_until


class Worker:
    """Repeats run_step() in `directory` until it is stopped or a command fails."""

    def __init__(self, client, directory, seed, command_timeout):
        self.client = client
        self.directory = directory
        self.path = f"{directory}/file"
        self.generator = random.Random(seed)
        self.command_timeout = command_timeout
        self.error = None
        # The monotonic (start, end) times of the acknowledged steps.
        self.step_times = []

    def prepare_directory(self):
        self.client.run_command("mkdir", "-p", self.directory)

    def run_command(self, *arguments, stdin=b""):
        return self.client.run_command(*arguments, "--timeout", self.command_timeout, stdin=stdin)

    def generate_content(self, max_size):
        return self.generator.randbytes(self.generator.randint(1, max_size))

    def run_steps(self, stop_event, pause_seconds):
        try:
            while not stop_event.is_set():
                start_time = time.monotonic()
                self.run_step(len(self.step_times))
                self.step_times.append((start_time, time.monotonic()))
                stop_event.wait(pause_seconds)
        except Exception as error:
            self.error = error


class Uploader(Worker):
    def get_content(self, index):
        return generate_bytes(1 + index * 700_001 % (2 * MIB), seed=f"{self.directory}/{index}")

    def run_step(self, index):
        self.run_command("put", "-", f"{self.directory}/{index}", stdin=self.get_content(index))

    def verify_results(self):
        indexes = sorted(map(int, self.client.list_names(self.directory)))
        assert indexes == list(range(len(indexes)))
        assert 0 <= len(indexes) - len(self.step_times) <= bool(self.error)
        for index in indexes:
            assert self.client.read_file(f"{self.directory}/{index}") == self.get_content(index)


class Appender(Worker):
    def prepare_directory(self):
        super().prepare_directory()
        self.parts = []

    def run_step(self, index):
        self.parts.append(self.generate_content(300 * KIB))
        self.run_command("append", "-", self.path, stdin=self.parts[-1])

    def verify_results(self):
        content = self.client.read_file(self.path)
        assert len(content) >= sum(map(len, self.parts[:len(self.step_times)]))
        assert b"".join(self.parts).startswith(content)


class RecordAppender(Worker):
    """Appends unique records to a file that all workers of this type share."""

    def prepare_directory(self):
        self.path = "/records"
        self.records = {}

    def run_step(self, index):
        record = f"<{self.directory} {index}>".encode() + self.generate_content(20 * KIB)
        offset = int(self.run_command("append", "--record", "-", self.path, stdin=record))
        self.records[offset] = record

    def verify_results(self):
        content = self.client.read_file(self.path)
        for offset, record in self.records.items():
            assert content[offset:offset + len(record)] == record
        stored_count = content.count(f"<{self.directory} ".encode())
        assert 0 <= stored_count - len(self.step_times) <= bool(self.error)


class Renamer(Worker):
    """Renames one directory repeatedly. A lost or repeated rename makes the next one fail."""

    def prepare_directory(self):
        self.client.run_command("mkdir", "-p", f"{self.directory}/0")

    def run_step(self, index):
        self.run_command("mv", f"{self.directory}/{index}", f"{self.directory}/{index + 1}")

    def verify_results(self):
        [name] = self.client.list_names(self.directory)
        assert 0 <= int(name) - len(self.step_times) <= bool(self.error)


class Reader(Worker):
    def prepare_directory(self):
        super().prepare_directory()
        self.content = self.generator.randbytes(8 * MIB)
        self.client.write_file(self.path, self.content)
        self.mismatch_count = 0

    def run_step(self, index):
        offset = self.generator.randrange(len(self.content))
        content = self.run_command("cat", self.path, "--offset", offset, "--length", MIB)
        self.mismatch_count += content != self.content[offset:offset + MIB]

    def verify_results(self):
        assert self.mismatch_count == 0
        assert self.client.read_file(self.path) == self.content


class Workload:
    """A context manager that runs one thread for each worker."""

    def __init__(self, client, root="/load", command_timeout="60s", pause_seconds=0.02):
        worker_types = [Uploader, Appender, RecordAppender, RecordAppender, Renamer, Reader]
        self.workers = [worker_type(client, f"{root}/{index}", f"{root}/{index}", command_timeout)
                        for index, worker_type in enumerate(worker_types)]
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=worker.run_steps,
                                         args=[self.stop_event, pause_seconds])
                        for worker in self.workers]

    def __enter__(self):
        for worker in self.workers:
            worker.prepare_directory()
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def assert_no_errors(self):
        assert [worker.error for worker in self.workers if worker.error] == []

    def wait_for_steps(self, step_count):
        """Waits until every worker has completed `step_count` more steps without an error."""
        for worker, target_count in [(worker, len(worker.step_times) + step_count)
                                     for worker in self.workers]:
            wait_until(lambda: worker.error or len(worker.step_times) >= target_count)
        self.assert_no_errors()

    def get_recovery_seconds(self, fault_time):
        """Returns the time until every worker had completed a step begun after `fault_time`."""
        return max(next(end for start, end in worker.step_times if start >= fault_time)
                   for worker in self.workers) - fault_time

    def verify_results(self):
        """Asserts that every acknowledged step took effect exactly once."""
        for worker in self.workers:
            worker.verify_results()
