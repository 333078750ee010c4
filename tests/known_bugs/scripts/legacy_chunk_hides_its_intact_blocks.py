"""Known bug N60: after an upgrade, one zeroed sector makes the intact blocks of an old chunk's last
replica unreadable.

Promises: I10, R2, R6 (outside a lost block, the file stays readable).

Trigger: 0.2.0 appends records to a chunk that is still open when the cluster stops. Two replicas
are lost, and the third loses the sector with one record header. `control` writes the chunk with
0.3.0, at feature level 3. With the argument `trusted`, repair.trust_legacy_replicas is set. Needs
build/releases/.

Cause: a replica that cannot yield the committed CRC is refused if its chunk id has no random part
(journal/bugs/K8-replica-agrees-only-with-itself.md).
"""

import os
import signal
import subprocess
import sys
import time

from known_harness import (
    BINARY,
    IS_CONTROL,
    MIB,
    generate_bytes,
    get_release_binary,
    log_message,
    run_reproduction,
)


def check_read(deployment):
    deployment.binary = get_release_binary("0.3.0" if IS_CONTROL else "0.2.0")
    deployment.start_cluster(3, chunk__size="256MiB")
    content = generate_bytes(1, 24 * MIB)
    writer = deployment.start_client("append", "-", "/file", stdin=subprocess.PIPE)
    writer.stdin.write(content)
    writer.stdin.flush()
    time.sleep(4)
    committed_bytes = deployment.get_report("stat", "/file")["size"]
    for name in list(deployment.processes):
        deployment.stop_node(name, signal.SIGKILL)
    writer.kill()
    [[path, *other_paths]] = deployment.list_replica_files().values()
    for other_path in other_paths:
        other_path.unlink()
    data = path.read_bytes()
    header_offset = data.find(content[2 * MIB:][:64]) - 4096
    log_message(f"{path.name} committed_bytes={committed_bytes} header_offset={header_offset}")
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(512), header_offset)
    deployment.binary = BINARY
    for name in [*deployment.masters, *deployment.hosts]:
        if "trusted" in sys.argv and name in deployment.masters:
            config = deployment.get_config(name)
            config.write_text("repair.trust_legacy_replicas = true\n" + config.read_text())
        deployment.start_node(name)
    time.sleep(12)
    result = deployment.try_command("cat", "/file", "--length", MIB, "--timeout=10s")
    log_message(f"exit_status={result.returncode} {result.stderr.decode()}")
    return (
        result.stdout != content[:MIB] and "the first MiB is intact on the disk, and cannot be read"
    )


run_reproduction(check_read)
