#!/usr/bin/env python3
"""Runs `rackfs bench stream` once for each design under test.

Usage: tradeoffs.py DIRECTORY SIZE VARIANT...; a variant is base, tls, chunk or SWITCH=VALUE[,...].
Columns: MB/s and CPU s/GiB of write_1, read_1, write_16, read_16; p50 and p99 of append and range.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from local_cluster import LocalCluster  # noqa: E402

for variant in sys.argv[3:]:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        cluster = LocalCluster(Path(directory, "c"))
        for switch in variant.split(","):
            name, _, value = switch.partition("=")
            cluster.environment[f"X_{name}"] = value
        try:
            cluster.start_nodes("--racks=3", f"--chunk-size={1 if variant == 'chunk' else 256}MiB")
            if variant == "tls":
                cluster.stop_nodes()
                for path in cluster.directory.rglob("*.toml"):
                    path.write_text(path.read_text().replace("encryption = false", "encryption = true"))
                cluster.start_nodes()
            report = cluster.get_report("bench", "stream", "--workload=single", "--workload=parallel",
                                        f"--size={sys.argv[2]}")
            report |= cluster.get_report("bench", "stream", "--workload=append", "--workload=range",
                                         "--size=16MiB", "--duration=500ms")
            print(variant, *(
                f"{r['bytes_per_second'] // 10**6}/{r['machine_cpu_seconds_per_gib']}"
                if "bytes_per_second" in r else
                f"{r['latency']['p50_ms']:.2f}/{r['latency']['p99_ms']:.2f}" for r in report.values()))
            if variant == "base" and (source := os.environ.get("SOURCE_FILE")):
                for command in (("put", source, "/f"), ("get", "/f", f"{directory}/f")):
                    start_time = time.monotonic()
                    cluster.run_command(*command)
                    print(command[0], round(os.path.getsize(source) / 1e6 / (time.monotonic() - start_time)))
        except AssertionError as error:
            print(variant, str(error)[-80:])
        finally:
            cluster.stop_nodes()
