"""Delays the packets that the clients outside the racks send, on kernels with or without netem."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import time

from shaped_cluster import raise_priority
from shaped_network import CLIENTS, CORE_TABLE, FABRIC, ShapedNetwork

DELAY_TABLE = 999
# From linux/if_tun.h. With the virtio header and these offloads, packets stay unsegmented.
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x100, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
MAX_READ_BYTES = 1 << 16
QUEUE_PACKET_COUNT = 20_000
# One process cannot keep up with the acknowledgements of 100 MB/s.
PROCESS_COUNT = 8


def reflect_packets(descriptor: int, delay_seconds: float) -> None:
    """Writes each packet back to the TUN device after `delay_seconds`."""
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout)[0]:
            queue.append((time.monotonic() + delay_seconds, os.read(descriptor, MAX_READ_BYTES)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def open_queue(device_name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack(
        "16sH22x", device_name.encode(), IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI | IFF_VNET_HDR))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    return descriptor


def delay_clients(network: ShapedNetwork, delay_seconds: float) -> None:
    descriptors = [open_queue(network.name) for _ in range(PROCESS_COUNT)]
    subprocess.run(["ip", "link", "set", network.name, "netns", f"{network.name}-{FABRIC}",
                    "name", "delay"], check=True)
    for descriptor in descriptors:
        raise_priority(subprocess.Popen(
            [*network.get_command_prefix(FABRIC), sys.executable, __file__, str(delay_seconds)],
            stdin=descriptor, env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
            start_new_session=True).pid)
        os.close(descriptor)
    network.run_script(FABRIC, "ip", [
        f"link set delay txqueuelen {QUEUE_PACKET_COUNT} up",
        f"route add default dev delay table {DELAY_TABLE}",
        f"rule add iif delay table {CORE_TABLE} priority 1",
        f"rule add iif {CLIENTS} table {DELAY_TABLE} priority 0"])


if __name__ == "__main__":
    reflect_packets(sys.stdin.fileno(), float(sys.argv[1]))
