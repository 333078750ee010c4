"""Faults of a chunkserver that keeps sending heartbeats. Each context manager removes its own."""

import contextlib
import sys
from pathlib import Path

from .local_cluster import run_program

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from control_group import ControlGroups, can_create_groups  # noqa: E402

# A chunk takes 16 s at this rate, which exceeds the timeout of a client.
SLOW_BYTES_PER_SECOND = 256 << 10


@contextlib.contextmanager
def apply_packet_rule(hook, rule):
    run_program("nft", "-f", "-", input=f"""table ip slow {{
        chain packets {{ type filter hook {hook} priority 0; {rule}; }}
    }}""")
    yield
    run_program("nft", "delete", "table", "ip", "slow")


@contextlib.contextmanager
def limit_packets(selector):
    """HTB takes a packet's priority as its class, and passes all other packets at once."""
    run_program("tc", "-batch", "-", input=f"""
        qdisc add dev lo root handle 1: htb direct_qlen 100000
        class add dev lo parent 1: classid 1:1 htb rate {SLOW_BYTES_PER_SECOND}bps quantum 65536
        qdisc add dev lo parent 1:1 bfifo limit {SLOW_BYTES_PER_SECOND}\n""")
    with apply_packet_rule("output", f'{selector} meta priority set "1:1"'):
        yield
    run_program("tc", "qdisc", "delete", "dev", "lo", "root")


def limit_sending(node):
    return limit_packets(f"meta skgid {node.group_id} meta l4proto tcp")


def limit_receiving(node):
    return limit_packets(f"tcp dport {node.port}")


def block_port(node):
    return apply_packet_rule("input", f"tcp dport {node.port} drop")


@contextlib.contextmanager
def limit_disk(node):
    groups = ControlGroups()
    try:
        groups.limit_disk(node.process.pid, node.data_directory, SLOW_BYTES_PER_SECOND)
        yield
    finally:
        # The process outlives its group.
        for directory in groups.directories:
            with contextlib.suppress(ProcessLookupError):
                (directory.parent / "cgroup.procs").write_text(str(node.process.pid))
        groups.remove_groups()


SLOW_FAULTS = {
    "slow_sending": limit_sending, **({"slow_disk": limit_disk} if can_create_groups() else {}),
    "blocked_port": block_port, "slow_receiving": limit_receiving}
