"""Single reads and writes through io_uring."""

import ctypes
import os
import struct

import pytest

READ_OPCODE = 22
WRITE_OPCODE = 23
UNLINKAT_OPCODE = 36
CURRENT_POSITION = 2**64 - 1
# IOSQE_ASYNC: a worker thread executes the request.
WORKER_FLAG = 16
# At least sizeof(struct io_uring).
RING_BYTES = 1024
# opcode, flags, ioprio, fd, off, addr and len of struct io_uring_sqe, which has 64 bytes.
SUBMISSION_FORMAT = "BBHiQQI36x"
# The offset of `res` in struct io_uring_cqe.
RESULT_OFFSET = 8


def run_request(opcode, descriptor, buffer, offset, flags=0):
    """Returns the number of transferred bytes, or raises OSError."""
    library = ctypes.CDLL("liburing.so.2")
    library.io_uring_get_sqe.restype = ctypes.c_void_p
    ring = ctypes.create_string_buffer(RING_BYTES)
    if library.io_uring_queue_init(1, ring, 0) != 0:
        pytest.skip("needs io_uring")
    try:
        submission = struct.pack(SUBMISSION_FORMAT, opcode, flags, 0, descriptor, offset,
                                 ctypes.addressof(buffer), len(buffer))
        ctypes.memmove(library.io_uring_get_sqe(ring), submission, len(submission))
        assert library.io_uring_submit(ring) == 1
        completion = ctypes.c_void_p()
        assert library.io_uring_wait_cqes(ring, ctypes.byref(completion), 1, None, None) == 0
        result = ctypes.c_int.from_address(completion.value + RESULT_OFFSET).value
    finally:
        library.io_uring_queue_exit(ring)
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def read_range(descriptor, length, offset, flags=0):
    buffer = ctypes.create_string_buffer(length)
    byte_count = run_request(READ_OPCODE, descriptor, buffer, offset, flags)
    return buffer[:byte_count]


def write_range(descriptor, content, offset, flags=0):
    buffer = ctypes.create_string_buffer(content, len(content))
    return run_request(WRITE_OPCODE, descriptor, buffer, offset, flags)


def unlink_file(directory, path):
    text = ctypes.create_string_buffer(path)
    # The length field of this request must be 0.
    run_request(UNLINKAT_OPCODE, directory, (ctypes.c_char * 0).from_buffer(text), 0)
