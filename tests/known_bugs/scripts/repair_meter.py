"""Measures the traffic between the chunkservers of a shaped_lab.Lab."""

import ctypes
import socket
import struct
import threading
import time

from shaped_lab import MIB


class RepairMeter(threading.Thread):
    """Records the kernel's timestamp of each frame between two chunkservers, after each queue.

    Without writes, these frames are repair traffic. Needs `uses_offload=False`.
    """

    SO_ATTACH_FILTER, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 26, 33, 35
    SOL_PACKET, PACKET_STATISTICS, ETH_P_ALL = 263, 6, 3

    def __init__(self, lab):
        super().__init__(daemon=True)
        self.lab = lab
        # Accepts the IP header if both addresses are 10.R.0.H with R > 0.
        program = [(0x30, 0, 0, 13), (0x15, 7, 0, 0), (0x30, 0, 0, 14), (0x15, 0, 5, 0),
                   (0x30, 0, 0, 17), (0x15, 3, 0, 0), (0x30, 0, 0, 18), (0x15, 0, 1, 0),
                   (0x06, 0, 0, 20), (0x06, 0, 0, 0)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in program))
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM,
                                    socket.htons(self.ETH_P_ALL))
        self.socket.setsockopt(socket.SOL_SOCKET, self.SO_ATTACH_FILTER,
                               struct.pack("HP", len(program), ctypes.addressof(code)))
        self.socket.setsockopt(socket.SOL_SOCKET, self.SO_RCVBUFFORCE, 800 * MIB)
        self.socket.setsockopt(socket.SOL_SOCKET, self.SO_TIMESTAMPNS, 1)
        self.socket.settimeout(0.5)
        self.frames = []
        self.is_stopped = False
        self.start_time = time.time()
        self.start()

    def run(self):
        while True:
            try:
                header, ancillary, _, address = self.socket.recvmsg(20, 64)
                self.frames.append((header, ancillary[0][2], address[0], address[2]))
            except TimeoutError:
                if self.is_stopped:
                    return

    def stop_sampling(self):
        """Returns (share, share of ACKs, link, start offset) of each link's busiest second."""
        self.is_stopped = True
        self.join()
        dropped_count = struct.unpack("II", self.socket.getsockopt(
            self.SOL_PACKET, self.PACKET_STATISTICS, 8))[1]
        assert dropped_count == 0, f"the capture dropped {dropped_count} frames"
        frames_by_link = {}
        for header, timestamp, port, packet_type in self.frames:
            name = port.removesuffix("-core")
            if name in self.lab.bandwidths and header[13] != 0 and header[17] != 0:
                seconds, nanoseconds = struct.unpack("qq", timestamp)
                direction = "in" if packet_type == socket.PACKET_OUTGOING else "out"
                frames_by_link.setdefault((name, direction), []).append(
                    (seconds - self.start_time + nanoseconds / 1e9,
                     14 + (header[2] << 8 | header[3])))
        peaks = []
        for (name, direction), frames in frames_by_link.items():
            frames.sort()
            first_index = byte_count = ack_byte_count = 0
            peak = (0, 0, 0)
            for arrival_time, size in frames:
                byte_count += size
                ack_byte_count += size if size < 100 else 0
                while frames[first_index][0] <= arrival_time - 1:
                    byte_count -= frames[first_index][1]
                    ack_byte_count -= frames[first_index][1] if frames[first_index][1] < 100 else 0
                    first_index += 1
                peak = max(peak, (byte_count, ack_byte_count, arrival_time - 1))
            bandwidth = self.lab.bandwidths[name]
            peaks.append((peak[0] / bandwidth, peak[1] / bandwidth, f"{name}_{direction}", peak[2]))
        return sorted(peaks, reverse=True)
