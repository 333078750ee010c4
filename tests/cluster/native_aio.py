"""Writes through io_submit(), whose completions the caller can collect later."""

import ctypes
import os
import platform
import struct

import pytest

# The system call numbers of x86-64.
IO_SETUP, IO_DESTROY, IO_GETEVENTS, IO_SUBMIT = range(206, 210)
PWRITE_OPCODE = 1
# aio_rw_flags, aio_lio_opcode, aio_fildes, aio_buf, aio_nbytes and aio_offset of struct iocb.
REQUEST_FORMAT = "=12xIH2xIQQq16x"
# `res` of struct io_event.
EVENT_FORMAT = "=16xq8x"
MAX_REQUEST_COUNT = 64


def call_kernel(*arguments):
    result = ctypes.CDLL(None, use_errno=True).syscall(*arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def submit_writes(descriptor, buffer, offsets, flags=0):
    """Returns a function that waits for the byte count or negative errno of each write."""
    if platform.machine() != "x86_64":
        pytest.skip("needs x86-64")
    context = ctypes.c_void_p()
    call_kernel(IO_SETUP, MAX_REQUEST_COUNT, ctypes.byref(context))
    for offset in offsets:
        request = struct.pack(REQUEST_FORMAT, flags, PWRITE_OPCODE, descriptor,
                              ctypes.addressof(buffer), len(buffer), offset)
        call_kernel(IO_SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request)))

    def wait_for_results():
        count = ctypes.c_long(len(offsets))
        events = ctypes.create_string_buffer(struct.calcsize(EVENT_FORMAT) * len(offsets))
        assert call_kernel(IO_GETEVENTS, context, count, count, events, None) == len(offsets)
        call_kernel(IO_DESTROY, context)
        return [result for (result,) in struct.iter_unpack(EVENT_FORMAT, events.raw)]

    return wait_for_results
