"""Client commands under strace, which fails or delays their system calls."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from local_cluster import BINARY, wait_until


class TracedCommands:
    """An injection is an argument of `strace --inject`. Leaving the context kills the commands."""

    def __init__(self, cluster, trace_file):
        # LeakSanitizer cannot attach to a traced process.
        self.environment = {**cluster.environment, "LSAN_OPTIONS": "detect_leaks=0"}
        self.trace_file = trace_file
        self.processes = []

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for process in self.processes:
            process.kill()
            process.communicate()

    def start_command(self, injections, *arguments, traced_path=None, **options):
        command = [BINARY, *arguments]
        if injections:
            calls = ",".join(injection.split(":")[0] for injection in injections)
            command = ["strace", "-D", "-f", "-o", self.trace_file, f"--trace={calls}",
                       *([f"--trace-path={traced_path}"] if traced_path else []),
                       *(f"--inject={injection}" for injection in injections), *command]
        self.processes.append(subprocess.Popen(command, env=self.environment, **options))
        return self.processes[-1]

    @contextlib.contextmanager
    def suspend_command(self, calls, call_number, injections, *arguments, **options):
        """Holds a thread at the entry of its call `call_number`, from 1, of one of `calls`."""
        self.trace_file.write_text("")
        process = self.start_command([*injections, f"{calls}:delay_enter=1000s:when={call_number}"],
                                     *arguments, **options)
        pattern = rf"\b({calls.replace(',', '|')})\("
        wait_until(lambda: len(re.findall(pattern, self.trace_file.read_text())) >= call_number)
        status = Path(f"/proc/{process.pid}/status").read_text()
        tracer_pid = int(re.search(r"TracerPid:\s*(\d+)", status)[1])
        assert tracer_pid > 0
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(tracer_pid, signal.SIGKILL)
