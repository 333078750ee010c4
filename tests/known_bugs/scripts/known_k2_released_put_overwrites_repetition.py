"""A suspended `put` of 0.1.0 must not change the file that its repetition published.

The servers and both commands are release 0.1.0. After the publication, the servers are upgraded
unless `old_servers` is given, the source is rewritten, and the first command continues. With
`control`, the upgrade precedes both commands.
"""

import os
import signal
import subprocess
import sys
import time

from deployment import BINARY, IS_CONTROL, MIB, RELEASED_BINARY, HarnessError, run_reproduction


def upgrade_servers(deployment):
    for name in list(deployment.processes):
        deployment.stop_node(name)
        deployment.start_node(name, BINARY)
    deployment.wait_until_healthy()


def check_suspended_put(deployment):
    deployment.binary = RELEASED_BINARY
    deployment.start_cluster(3, chunk__size="64MiB")
    if IS_CONTROL:
        upgrade_servers(deployment)
    source, content = deployment.directory / "source", os.urandom(MIB) * 260
    source.write_bytes(content)
    chunkservers = [deployment.processes[deployment.get_host(rack)] for rack in deployment.racks]
    for process in chunkservers:
        process.send_signal(signal.SIGSTOP)
    first = deployment.start_client("put", source, "/file", stderr=subprocess.PIPE)
    time.sleep(1)
    first.send_signal(signal.SIGSTOP)
    for process in chunkservers:
        process.send_signal(signal.SIGCONT)
    deployment.run_command("put", source, "/file")
    if not deployment.is_file_intact("/file", content):
        raise HarnessError("the repetition did not store the content")
    if not IS_CONTROL and "old_servers" not in sys.argv[1:]:
        upgrade_servers(deployment)
    with open(source, "r+b") as file:
        file.write(os.urandom(MIB) * 260)
    first.send_signal(signal.SIGCONT)
    print(f"the suspended put exited {first.wait(90)}: {first.stderr.read().decode().strip()}")
    return None if deployment.is_file_intact("/file", content) else "the published file has changed"


run_reproduction(check_suspended_put)
