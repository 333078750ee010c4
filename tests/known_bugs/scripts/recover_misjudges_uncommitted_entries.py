"""Known bugs N9 and N15: `master-state recover` drops an acknowledged entry of its survivor, or
applies a refused one.

Promise: B5 (namespace operations are never lost, and a refused one has no effect).

Trigger, by default (N9): the leader is killed directly after it has acknowledged a `mkdir`. The
other two elect a leader, change nothing, and are lost. `control` kills the leader a second later.
With the argument `refused` (N15): the leader appends a `mkdir` and is cut off, the chunkservers
stop, and the next leader refuses that `mkdir`. The other two masters are lost. `control` leaves the
chunkservers running.

Cause: ChooseSuffixPolicy (src/master/survivor_suffix.cc:68) decides for the whole suffix by the
stamps' ballots.
"""

import signal
import subprocess
import sys
import time

from known_harness import IS_CONTROL, HarnessError, log_message, run_reproduction

FIRST_GROUP_ID = 61000


def recover_from(deployment, survivor):
    deployment.show_command("master-state", "inspect", "--config", deployment.get_config(survivor))
    deployment.restore_masters(survivor=survivor)
    deployment.run_command("accept-restore")


def check_acknowledged_entry(deployment):
    deployment.start_cluster(3)
    leader = deployment.get_leader()
    client = deployment.start_directory_client()
    time.sleep(2)
    client.stdin.write("/acknowledged\n")
    if client.stdout.readline().strip() != "OK":
        raise HarnessError("the mkdir failed")
    time.sleep(1 if IS_CONTROL else 0)
    deployment.stop_node(leader, signal.SIGKILL)
    deployment.run_command("stat", "/acknowledged")
    time.sleep(3)
    recover_from(deployment, leader)
    return (
        deployment.show_command("stat", "/acknowledged").returncode
        and "the acknowledged mkdir is lost"
    )


def check_refused_entry(deployment):
    group_ids = {f"master{number}": FIRST_GROUP_ID + number for number in (1, 2, 3)}
    deployment.command_prefixes = {
        name: ["setpriv", f"--regid={group_id}", "--clear-groups"]
        for name, group_id in group_ids.items()
    }
    deployment.start_cluster(3)
    deployment.write_file("/file", b"content")
    leader = deployment.get_leader()
    request = deployment.start_directory_client()
    time.sleep(2)
    # The leader keeps its clients, which have other group ids, and loses the other masters.
    rules = "".join(
        f"meta skgid {group_ids[leader]} ip daddr {host} drop; "
        f"meta skgid {group_ids[name]} ip daddr {deployment.masters[leader]} drop; "
        for name, host in deployment.masters.items()
        if name != leader
    )
    rules += "".join(
        f"meta skgid {group_ids[leader]} tcp dport {line.split()[2].split(':')[1]} drop; "
        for name in deployment.masters
        if name != leader
        for line in subprocess.check_output(
            ["ss", "-tnpH", "state", "established", "dst", deployment.masters[leader]], text=True
        ).splitlines()
        if f"pid={deployment.processes[name].pid}," in line
    )
    for host in [] if IS_CONTROL else deployment.hosts:
        deployment.stop_node(host, signal.SIGKILL)
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=(
            f"table ip cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n"
        ),
    )
    request.stdin.write("/target\n")
    time.sleep(0.3)
    request.send_signal(signal.SIGSTOP)
    deployment.processes[leader].send_signal(signal.SIGSTOP)
    deployment.run_command("mv", "/file", "/target")
    request.send_signal(signal.SIGCONT)
    message = request.stdout.readline().strip()
    log_message(f"mkdir: {message}")
    if "exists" not in message:
        raise HarnessError("the mkdir was not refused")
    time.sleep(3 if IS_CONTROL else 0)
    for name in deployment.masters:
        deployment.stop_node(name, signal.SIGKILL)
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    for host in [] if IS_CONTROL else deployment.hosts:
        deployment.start_node(host)
    time.sleep(2)
    recover_from(deployment, leader)
    return (
        b"directory" in deployment.show_command("stat", "/target").stdout
        and "the refused mkdir has taken effect"
    )


run_reproduction(check_refused_entry if "refused" in sys.argv else check_acknowledged_entry)
