"""The manual's restore on new master hosts cannot be accepted: no running chunkserver reports.

Promise: P17 to P20, "Loss of a majority of the masters" in docs/recovery.md as written.

Trigger: all master hosts are destroyed. Step 1 says to leave the chunkservers running, to give the
hosts replacements, to run `init --masters-lost` and to distribute the files. No step restarts the
chunkservers; only the output of `init` says so, "one rack at a time". `accept-restore` then advises
to "start the chunkservers", which run, or to pass `--without-quorum`.

Cause: a chunkserver learns addresses of masters only from replies to its heartbeats
(src/master/control/liveness/heartbeat_receiver.cc), and sends those only to the old addresses. The
new masters know every chunkserver's address, but do not announce themselves.

The control restarts the chunkservers. If the fix is a new step in the manual, add it here too.
"""

import signal

from operator_harness import IS_CONTROL, run_reproduction


def check_promise(deployment):
    deployment.start_cluster(4, master_count=4)
    deployment.write_file("/file", b"content")
    backup_path = deployment.directory / "masters.backup"
    deployment.create_backup(backup_path)
    for name in deployment.masters:
        deployment.stop_node(name, signal.SIGKILL)
    deployment.masters = {f"master1{rack}": f"127.0.{rack}.150" for rack in range(1, 5)}
    deployment.write_topology()
    deployment.run_command(
        "init",
        deployment.directory / "topology.toml",
        deployment.client_config.parent,
        "--masters-lost",
    )
    deployment.restore_masters(backup_path)
    for host in deployment.hosts if IS_CONTROL else []:
        deployment.stop_node(host)
        deployment.start_node(host)
    result = deployment.show_command("accept-restore", "--timeout", "45s")
    if result.returncode == 0:
        return None
    return (
        f"accept-restore has exit_status={result.returncode} after 45 s; all chunkservers run, "
        f"and status has chunkservers={deployment.get_status()['chunkservers']}"
    )


run_reproduction(check_promise)
