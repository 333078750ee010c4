"""At a thread limit, concurrent uploads abort the S3 gateway instead of getting a refusal.

The gateway runs as an unused user id with RLIMIT_NPROC, which stands for TasksMax or a container's
"""

import contextlib
import os
import shutil
import subprocess
import time

from s3_harness import BINARY, IS_CONTROL, MIB, Gateway, run_reproduction

THREAD_LIMIT = 10000 if IS_CONTROL else 100
UPLOAD_COUNT = 60
USER_ID = 200000 + os.getpid()


def check_promise(cluster):
    cluster.start_nodes()
    config = cluster.add_team("team")
    cluster.root.chmod(0o755)
    os.chown(config, USER_ID, USER_ID)
    binary = shutil.copy(BINARY, cluster.root / "rackfs")

    def start_limited_process(*arguments, config, **options):
        process = subprocess.Popen(
            ["prlimit", f"--nproc={THREAD_LIMIT}", binary, *arguments, "--config", config],
            user=USER_ID,
            **options,
        )
        cluster.callback(lambda: (process.kill(), process.wait()))
        return process

    cluster.start_process = start_limited_process
    gateway = Gateway(cluster, config=config)
    connections = []
    with contextlib.suppress(OSError):
        for index in range(UPLOAD_COUNT):
            connections.append(
                gateway.start_request(
                    config, "PUT", f"/team/{index}", content_length=8 * MIB, timeout_seconds=10
                )
            )
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.send(bytes(5 * MIB))
    time.sleep(3)
    exit_status = gateway.process.poll()
    log_lines = gateway.log_path.read_text().splitlines()[-2:]
    return exit_status is not None, f"gateway_exit_status={exit_status} log={log_lines}"


run_reproduction(check_promise)
