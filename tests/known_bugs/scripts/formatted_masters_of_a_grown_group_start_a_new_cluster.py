"""After growth from three to six masters, the first three form an empty group when formatted.

Promise: Q9 and P14, "the loss of exactly half of the disks of four or six masters" loses nothing:
"start those masters with formatted disks, under the same names and addresses".

Trigger: "Grow" in docs/operations.md installs only the added masters, and `add-master` succeeds
without a restart, so the first three keep files that list three masters. They later lose their
disks, and are formatted and started.

Cause: an empty master takes its membership from its file (src/paxos/core/consensus_core.cc:233),
and `IsNewGroup` (src/paxos/core/membership.cc) asks only those members.

The control distributes the files that the second `init` has changed.
"""

import signal

from operator_harness import IS_CONTROL, get_rack, run_reproduction, wait_until


def check_promise(deployment):
    deployment.start_cluster(3, master_count=3)
    installed_configs = {
        name: deployment.get_config(name).read_text() for name in deployment.masters
    }
    added_masters = {f"master{rack + 3}": f"127.0.{rack}.150" for rack in (1, 2, 3)}
    deployment.masters.update(added_masters)
    deployment.apply_topology()
    for name, host in added_masters.items():
        deployment.run_command(
            "add-master", name, "--address", f"{host}:7000", "--rack", get_rack(host)
        )
    deployment.wait_until_healthy()
    deployment.write_file("/file", b"content")
    for name, text in installed_configs.items():
        deployment.stop_node(name, signal.SIGKILL)
        if not IS_CONTROL:
            deployment.get_config(name).write_text(text)
        deployment.replace_disks(name)
    for name in installed_configs:
        deployment.start_node(name)

    def is_serving():
        return deployment.try_command(
            "mkdir", "-p", "/new", "--timeout", "3s"
        ).returncode == 0 and deployment.is_file_intact("/file", b"content")

    if wait_until(is_serving, timeout=25, is_required=False):
        return None
    deployment.show_command("status", "--timeout", "5s")
    return "the cluster serves nothing 25 s after half of its masters were formatted and started"


run_reproduction(check_promise)
