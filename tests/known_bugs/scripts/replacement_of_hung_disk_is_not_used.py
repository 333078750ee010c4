"""A chunkserver that started with a hung disk never uses the replacement of that disk.

The disk is an ext4 file system on a loop device whose FUSE server is stopped with SIGSTOP. It is
replaced as in "Failed disks and hosts" of docs/operations.md.

With the argument `control`, the disk hangs after the chunkserver has started.
"""

import signal
import subprocess
import time
from pathlib import Path

from deployment import IS_CONTROL, run_reproduction, wait_until


def run_command(*arguments):
    return subprocess.check_output(list(map(str, arguments)), text=True)


def compile_disk_server(directory):
    source = Path(__file__).with_name("volatile_disk_server.cc")
    program = directory / source.stem
    flags = run_command("pkg-config", "--cflags", "--libs", "fuse3").split()
    run_command("g++", "-std=c++20", "-O2", "-pthread", source, "-o", program, *flags)
    return program


def get_online_disk_ids(cluster, host):
    [server] = [
        server
        for server in cluster.get_report("status", "--servers")["servers"]
        if server["name"] == host
    ]
    return {disk["disk_id"] for disk in server["disks"] if disk["state"] == "online"}


def replace_hung_disk(cluster, disk_server, device):
    host = cluster.get_host(1)
    path = cluster.get_directories(host)[1]
    cluster.stop_node(host)
    run_command("mkfs.ext4", "-q", device)
    run_command("umount", path)
    run_command("mount", device, path)
    cluster.format_node(host)
    cluster.start_node(host)
    cluster.wait_until_healthy()
    time.sleep(2)
    old_disk_ids = get_online_disk_ids(cluster, host)
    if not IS_CONTROL:
        cluster.stop_node(host)
    disk_server.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.start_node(host)
    time.sleep(6)

    cluster.mount_empty_disk(path)
    cluster.format_node(host)
    if wait_until(lambda: get_online_disk_ids(cluster, host) - old_disk_ids, 30, is_required=False):
        return None
    print(cluster.run_command("status").decode())
    return "the formatted replacement is not in service after 30 s"


def check_promise(cluster):
    cluster.disk_count = 2
    cluster.start_cluster(4, chunkserver__stall_timeout="1s")
    mount_point = cluster.directory / "fuse"
    mount_point.mkdir()
    disk_server = subprocess.Popen(
        [compile_disk_server(cluster.directory), mount_point, "0", "0", "200"]
    )
    cluster.client_processes.append(disk_server)
    wait_until(mount_point.is_mount)
    device = run_command("losetup", "--find", "--show", mount_point / "0").strip()
    try:
        return replace_hung_disk(cluster, disk_server, device)
    finally:
        disk_server.send_signal(signal.SIGCONT)
        for name in list(cluster.processes):
            cluster.stop_node(name, signal.SIGKILL)
        subprocess.run(["umount", cluster.get_directories(cluster.get_host(1))[1]])
        subprocess.run(["losetup", "--detach", device])


run_reproduction(check_promise)
