"""Measures what the emulated disks spend their time on."""

import time

from local_cluster import MIB
from operations import Operation, Report
from storage_system import StorageSystem


class DiskMeter:
    """Covers the time since its construction, and the disks outside the lost rack."""

    def __init__(self, system: StorageSystem) -> None:
        self.system = system
        self.start_statistics = system.disks.read_statistics()
        self.start_time = time.time()

    def summarize_usage(self, operations: list[Operation]) -> Report:
        """`operations` are those that started after the construction."""
        seconds = time.time() - self.start_time
        disks = [{key: value - self.start_statistics[disk][key] for key, value in values.items()}
                 for disk, values in self.system.disks.read_statistics().items()
                 if disk.host.get_rack() != self.system.lost_rack]
        totals = {key: sum(disk[key] for disk in disks) for key in disks[0]}
        busy_fractions = [disk["busy_seconds"] / seconds for disk in disks]
        user_bytes = dict.fromkeys(("read_bytes", "written_bytes"), 0)
        for operation in operations:
            if operation.kind in ("read", "cat"):
                user_bytes["read_bytes"] += operation.byte_count
            elif operation.kind != "progress":
                user_bytes["written_bytes"] += round(
                    self.system.write_amplification * operation.byte_count)
        read_rate, write_rate = ((totals[key] - byte_count) / seconds / 1e6
                                 for key, byte_count in user_bytes.items())
        seek_count = totals["read_seek_count"] + totals["write_seek_count"]
        hardware = self.system.hardware
        disk_seconds = {
            "client transfers": sum(user_bytes.values()) / hardware.disk_bandwidth,
            "background transfers": (read_rate + write_rate) * 1e6 * seconds
            / hardware.disk_bandwidth,
            "read seeks": totals["read_seek_count"] * hardware.seek_seconds,
            "write seeks": totals["write_seek_count"] * hardware.seek_seconds,
            "flushes": totals["flush_count"] * hardware.get_flush_seconds()}
        return {"disk_time_percent": {name: round(100 * value / seconds / len(disks), 1)
                                      for name, value in disk_seconds.items()},
                "disk_busy_min_mean_max": [round(fraction, 2) for fraction in (
                    min(busy_fractions), sum(busy_fractions) / len(disks), max(busy_fractions))],
                # Scrub, repair and journals. A negative read rate indicates cache hits.
                "background_read_write_mb_per_second": [round(read_rate), round(write_rate)],
                # Repair reads what it writes. The rest includes hedged reads.
                "scrub_mb_per_second_per_disk": round((read_rate - write_rate) / len(disks), 1),
                "mib_per_seek": round((totals["read_bytes"] + totals["written_bytes"])
                                      / MIB / max(seek_count, 1), 2)}
