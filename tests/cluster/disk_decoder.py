"""Reads files from a backup of the masters and the disks, by docs/formats.md alone.

It shares no code with the product, and uses no Protobuf schema.
"""

import struct
from collections import defaultdict
from functools import cache
from pathlib import Path


def multiply(first, second):
    product = 0
    for bit in range(8):
        product ^= first * (second >> bit & 1)
        first = first << 1 ^ 0x11D * (first >> 7)
    return product


@cache
def get_products(factor):
    return bytes(multiply(factor, value) for value in range(256))


def invert(value):
    return get_products(value).index(1)


def add_multiple(target, factor, source):
    """Returns `target` + `factor` * `source`, where `source` is padded with zeros."""
    total = (int.from_bytes(target, "little")
             ^ int.from_bytes(source.translate(get_products(factor)), "little"))
    return total.to_bytes(len(target), "little")


@cache
def get_crc_table():
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ 0x82F63B78 * (value & 1) for value in table]
    return table


def compute_crc32c(data):
    table = get_crc_table()
    register = 0xFFFFFFFF
    for byte in data:
        register = table[register & 0xFF ^ byte] ^ register >> 8
    return register ^ 0xFFFFFFFF


def read_varint(data, offset):
    value = shift = 0
    while True:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 0x80:
            return value, offset


def parse_message(data):
    """Returns the list of values of each field number."""
    fields = defaultdict(list)
    offset = 0
    while offset < len(data):
        tag, offset = read_varint(data, offset)
        if tag & 7 == 0:
            value, offset = read_varint(data, offset)
        else:
            length = {1: 8, 5: 4}.get(tag & 7)
            if length is None:
                length, offset = read_varint(data, offset)
            value, offset = data[offset:offset + length], offset + length
        fields[tag >> 3].append(value)
    return fields


def unpack_ids(values):
    return [chunk_id for chunk_id, in struct.iter_unpack("<Q", b"".join(values))]


def read_replica(path):
    data = path.read_bytes()
    content = bytearray()
    offset = 0
    while data[offset + 4:offset + 8] == b"RKRC":
        chunk_offset, length = struct.unpack_from("<II", data, offset + 28)
        start = offset + (64 if length <= 4032 else 4096)
        content[chunk_offset:] = data[start:start + length]
        offset = -(-(start + length) // 4096) * 4096
    return bytes(content)


class DiskDecoder:
    def __init__(self, backup_file: Path, disk_directories: list[Path]):
        self.disk_directories = disk_directories
        self.decoded_chunk_ids = set()
        self.contents = {}
        lists = defaultdict(list)
        data = backup_file.read_bytes()
        offset = 0
        while offset < len(data):
            frame_type, length, crc32c = struct.unpack_from("<cII", data, offset)
            payload = data[offset + 9:offset + 9 + length]
            assert compute_crc32c(payload) == crc32c
            offset += 9 + length
            if frame_type == b"R":
                for number, values in parse_message(payload[1:]).items():
                    lists[chr(payload[0]), number] += values
        self.inodes = [parse_message(inode) for inode in lists["M", 5]]
        self.segments = lists["M", 4]
        self.chunks = list(struct.iter_unpack("<8I", b"".join(lists["C", 4])))
        self.stripes = [stripe for stripe in map(parse_message, lists["C", 50]) if stripe[5]]

    def read_file(self, path):
        slot = 0
        for name in path.strip("/").split("/"):
            [slot] = [index for index, inode in enumerate(self.inodes) if inode[1] == [1]
                      and sum(inode[3]) == slot and inode[4] == [name.encode()]]
        segment_slots = b"".join(parse_message(self.inodes[slot][10][0])[1])
        parts = []
        offset = 0
        while offset < len(segment_slots):
            segment_slot, offset = read_varint(segment_slots, offset)
            for chunk_id, start, length, last_word in struct.iter_unpack(
                    "<QIII", self.segments[segment_slot]):
                parts.append(self.read_chunk(chunk_id)[start & 0x7FFFFFFF:][:length] if chunk_id
                             else bytes(last_word << 32 | length))
        return b"".join(parts)

    def check_content(self, chunk_id, content):
        """Returns the committed bytes of `content`, or None if they have the wrong CRC."""
        _, _, tag, crc32c, length_word, *_ = self.chunks[chunk_id >> 32]
        assert tag == chunk_id & 0xFFFFFFFF
        content = content[:length_word & 0x7FFFFFFF]
        return content if compute_crc32c(content) == crc32c else None

    def find_content(self, chunk_id):
        paths = [path for directory in self.disk_directories
                 for path in directory.glob(f"**/replicas/{chunk_id:016x}.*")]
        while self.contents.get(chunk_id) is None and paths:
            self.contents[chunk_id] = self.check_content(chunk_id, read_replica(paths.pop()))
        return self.contents.get(chunk_id)

    def read_chunk(self, chunk_id):
        for stripe in self.stripes:
            if chunk_id in unpack_ids(stripe[3]) and self.find_content(chunk_id) is None:
                self.decode_stripe(stripe)
        content = self.find_content(chunk_id)
        assert content is not None, f"chunk {chunk_id:016x} is lost"
        return content

    def decode_stripe(self, stripe):
        [position_count] = parse_message(stripe[2][0])[3]
        data_ids = unpack_ids(stripe[3])
        members = [self.find_content(chunk_id) for chunk_id in data_ids]
        lost_positions = [position for position, member in enumerate(members) if member is None]
        # Each row has the coefficients of the lost members, followed by their weighted sum.
        rows = []
        for index, parity_id in enumerate(unpack_ids(stripe[4])):
            if (total := self.find_content(parity_id)) is None:
                continue
            factors = [invert(position_count + index ^ position)
                       for position in range(len(members))]
            for factor, member in zip(factors, members):
                total = add_multiple(total, factor, member or b"")
            rows.append(bytes(factors[position] for position in lost_positions) + total)
        if len(rows) < len(lost_positions):
            return
        # Every minor of a Cauchy matrix is nonzero, so the elimination needs no row exchange.
        for column in range(len(lost_positions)):
            pivot = rows[column].translate(get_products(invert(rows[column][column])))
            rows = [add_multiple(row, row[column], pivot) for row in rows]
            rows[column] = pivot
        for position, row in zip(lost_positions, rows):
            chunk_id = data_ids[position]
            self.contents[chunk_id] = self.check_content(chunk_id, row[len(lost_positions):])
            self.decoded_chunk_ids.add(chunk_id)
