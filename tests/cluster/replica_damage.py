"""The ways in which a disk damages a sealed replica file."""

import os
import shutil

from local_cluster import BLOCK_BYTES

SECTOR_BYTES = 4096
HEADER_BYTES = 40


def overwrite_bytes(path, offset, content):
    with open(path, "r+b", buffering=0) as file:
        file.seek(offset)
        file.write(content)
        os.fsync(file.fileno())


def choose_offset(path, length, generator):
    """Returns a sector boundary that at least `length` bytes of the file follow."""
    return generator.randrange(0, path.stat().st_size - length + 1, SECTOR_BYTES)


def flip_bit(path, other_path, generator):
    content = path.read_bytes()
    offset = generator.randrange(len(content))
    overwrite_bytes(path, offset, bytes([content[offset] ^ 1 << generator.randrange(8)]))


def zero_sector(path, other_path, generator):
    overwrite_bytes(path, choose_offset(path, SECTOR_BYTES, generator), bytes(SECTOR_BYTES))


def randomize_region(path, other_path, generator):
    overwrite_bytes(path, choose_offset(path, BLOCK_BYTES, generator),
                    generator.randbytes(BLOCK_BYTES))


def misdirect_write(path, other_path, generator):
    """Stores a valid header and block of another chunk at the same file offset."""
    overwrite_bytes(path, 0, other_path.read_bytes()[:SECTOR_BYTES + BLOCK_BYTES])


def replace_file(path, other_path, generator):
    shutil.copyfile(other_path, path)


def truncate_file(path, other_path, generator):
    os.truncate(path, generator.randrange(path.stat().st_size))


def delete_file(path, other_path, generator):
    path.unlink()


def damage_header(path, other_path, generator):
    overwrite_bytes(path, generator.randrange(HEADER_BYTES), generator.randbytes(8))


def damage_index(path, other_path, generator):
    offset = path.stat().st_size - SECTOR_BYTES + generator.randrange(HEADER_BYTES)
    overwrite_bytes(path, offset, generator.randbytes(8))


# Each takes the file, an intact file of another chunk, and a random.Random.
DAMAGE_FUNCTIONS = [flip_bit, zero_sector, randomize_region, misdirect_write, replace_file,
                    truncate_file, delete_file, damage_header, damage_index]
