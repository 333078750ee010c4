"""Records the masters' state from a backup, and then what `status` and the disks show.

An event of type "state_sample" has the fields below. The last two follow the backup.

  epoch      changes with each restore
  servers    the `rack`, `zone` and `is_dead` of each server, by name
  chunks     the copy count of each sealed chunk that a file or the trash uses
  stripes    the `members` and `parity_count` of each committed stripe, by id
  listed     the sealed chunks of which the masters list a good replica, by server
  unusable   the same for replicas that they list as damaged, missing or on a failed disk
  status     the `start`, `end`, `safety` and `parity` of a report, or None
  stored     the chunks that have a replica file before or after that report, by readable server
"""

import collections
import contextlib
import os
import struct
import time

from .offline_reader import disk_decoder
from .workloads import get_status

FRAME_HEADER = struct.Struct("<cII")
UNUSED_DISK_INDEX = 0xFFFFFF


def read_cluster_records(backup_file):
    """Returns the values of each field of ClusterSnapshotRecord. Verifies no CRC, which is slow."""
    fields = collections.defaultdict(list)
    data = backup_file.read_bytes()
    offset = 0
    while offset < len(data):
        frame_type, length, _ = FRAME_HEADER.unpack_from(data, offset)
        offset += FRAME_HEADER.size + length
        payload = data[offset - length:offset]
        if frame_type == b"R" and payload.startswith(b"C"):
            for number, values in disk_decoder.parse_message(payload[1:]).items():
                fields[number] += values
    return fields


def describe_stripes(records):
    stripes = {}
    for stripe in map(disk_decoder.parse_message, records[50]):
        if stripe[5]:
            data_ids, parity_ids = map(disk_decoder.unpack_ids, (stripe[3], stripe[4]))
            stripes[str(stripe[1][0])] = {
                "members": [f"{chunk_id:016x}" for chunk_id in data_ids + parity_ids],
                "parity_count": len(parity_ids)}
    return stripes


def describe_state(backup_file):
    records = read_cluster_records(backup_file)
    servers = list(map(disk_decoder.parse_message, records[2]))
    names = [server[1][0].decode() for server in servers]
    disks = list(map(disk_decoder.parse_message, records[3]))
    extra_replicas = {
        sum(item[1]): [word for word, in struct.iter_unpack("<I", b"".join(item[2]))]
        for item in map(disk_decoder.parse_message, records[5])}
    stripes = describe_stripes(records)
    members = {chunk_id for stripe in stripes.values() for chunk_id in stripe["members"]}
    chunks = {}
    listed, unusable = ({name: [] for name in names} for _ in range(2))
    for slot, (usage, tag, _, length_word, *replicas) in enumerate(
            struct.iter_unpack("<Q6I", b"".join(records[4]))):
        chunk_id = f"{slot:08x}{tag:08x}"
        has_one_copy, referenced_bytes = divmod(usage, 1 << 63)
        if referenced_bytes and length_word >> 31:
            chunks[chunk_id] = 1 if has_one_copy else 3
        if chunk_id in chunks or chunk_id in members:
            for replica in replicas + extra_replicas.get(slot, []):
                state, disk_index = divmod(replica, 1 << 24)
                if disk_index != UNUSED_DISK_INDEX:
                    disk = disks[disk_index]
                    (unusable if state or disk[4] else listed)[names[sum(disk[2])]].append(chunk_id)
    return {
        "epoch": sum(disk_decoder.parse_message(records[1][0])[2]),
        "servers": {name: {"rack": server[2][0].decode(), "zone": b"".join(server[50]).decode(),
                           "is_dead": bool(server[8])} for name, server in zip(names, servers)},
        "chunks": chunks, "stripes": stripes, "listed": listed, "unusable": unusable}


def list_stored_chunks(cluster):
    stored = {}
    for node in cluster.select_nodes(role="chunkserver"):
        with contextlib.suppress(OSError):
            stored[node.name] = {name[:16] for name in os.listdir(node.data_directory / "replicas")
                                 if name.endswith((".open", ".sealed"))}
    return stored


def record_state_sample(environment, cluster, history, backup_file, backup_start):
    earlier_chunks = list_stored_chunks(cluster)
    start = time.monotonic()
    status = get_status(environment)
    end = time.monotonic()
    history.write_event(
        "state_sample", start=backup_start,
        status=status and {"start": start, "end": end, "safety": status["safety"],
                           "parity": status["parity"]},
        stored={name: sorted(chunk_ids | earlier_chunks[name])
                for name, chunk_ids in list_stored_chunks(cluster).items()
                if name in earlier_chunks},
        **describe_state(backup_file))
