"""Reads files from a backup and the disks of a stopped cluster, without the product's code."""

import functools
import sys
from pathlib import Path

from . import content

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
import disk_decoder  # noqa: E402


class OfflineReader(disk_decoder.DiskDecoder):
    """`replicas` is the field of a "disk_audit" event."""

    def __init__(self, backup_file, replicas):
        super().__init__(backup_file, [])
        self._replicas = replicas
        self._lost_servers = set()

    def describe_chunk(self, chunk_id):
        _, referenced_word, _, crc32c, length_word, *_ = self.chunks[chunk_id >> 32]
        return {"chunk_id": f"{chunk_id:016x}", "end_offset": length_word & 0x7FFFFFFF,
                "crc32c": f"{crc32c:08x}", "has_one_copy": bool(referenced_word >> 31)}

    def describe_stripes(self):
        descriptions = []
        for stripe in self.stripes:
            data_ids, parity_ids = map(disk_decoder.unpack_ids, (stripe[3], stripe[4]))
            descriptions.append({
                "members": list(map(self.describe_chunk, data_ids + parity_ids)),
                "parity_count": len(parity_ids)})
        return descriptions

    def read_blocks(self, path, lost_servers):
        """Ignores the disks of `lost_servers`."""
        if self._lost_servers != lost_servers:
            self._lost_servers = lost_servers
            self.contents.clear()
        self.decoded_chunk_ids.clear()
        try:
            blocks = content.decode_blocks(self.read_file(path))
        except AssertionError as error:
            blocks = {"message": str(error)}
        return {**blocks, "decoded_count": len(self.decoded_chunk_ids)}

    def check_content(self, chunk_id, data):
        """Omits the CRC, which is slow in Python, because read_blocks() compares every byte."""
        return data[:self.describe_chunk(chunk_id)["end_offset"]]

    def find_content(self, chunk_id):
        replicas = [replica for replica in self._replicas.get(f"{chunk_id:016x}", ())
                    if replica["is_intact"] and replica["server"] not in self._lost_servers]
        if chunk_id in self.contents or not replicas:
            return self.contents.get(chunk_id)
        path = max(replicas, key=lambda replica: replica["length"])["path"]
        return self.check_content(chunk_id, read_replica(path))


@functools.lru_cache(maxsize=64)
def read_replica(path):
    return disk_decoder.read_replica(Path(path))
