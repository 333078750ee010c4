"""File content as a sequence of incompressible blocks, each determined by its token and size."""

import random
import struct

HEADER = struct.Struct("<8s24sQ")
MAGIC = b"rfsaudit"
MAX_BLOCK_SIZE = 64 << 20


def encode_block(token, size):
    header = HEADER.pack(MAGIC, token.encode(), size)
    return header + random.Random(token).randbytes(size - HEADER.size)


def decode_blocks(data):
    """Returns the tokens of the complete blocks, and a description of any remaining bytes.

    `partial_token` names a block of which `data` ends with a correct prefix. `corrupt_offset` is
    the start of a block with bytes that no client has sent.
    """
    tokens = []
    offset = 0
    while offset + HEADER.size <= len(data):
        magic, padded_token, size = HEADER.unpack_from(data, offset)
        token = padded_token.rstrip(b"\0").decode("latin-1")
        is_valid = magic == MAGIC and token.isascii() and HEADER.size <= size <= MAX_BLOCK_SIZE
        if not is_valid or not encode_block(token, size).startswith(data[offset:offset + size]):
            break
        if offset + size > len(data):
            return {"tokens": tokens, "partial_token": token}
        tokens.append(token)
        offset += size
    if offset < len(data):
        return {"tokens": tokens, "corrupt_offset": offset}
    return {"tokens": tokens}
