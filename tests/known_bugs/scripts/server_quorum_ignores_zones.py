"""While a zone with half of the racks is down, masters that restart never serve again.

Promise: Z4 (six masters, two in each of three zones, restart after a power cut while a zone is
down), Z1 (reads and writes continue while one zone is down), P16 (backups work), D2.

Trigger: three zones of equal capacity, as docs/zones.md recommends. East has four racks of one
server, and west and north each have two racks of two. `init` gives no warning. East goes down, and
a backup is attempted. All remaining nodes are then killed and started. With the argument
`follower`, only one follower is stopped for 30 s, so the other three lack a majority and count as
restarted. Default settings.

Cause: IsServerQuorum (src/master/restore/server_quorum.cc) gives each rack one vote and ignores
zones. The servers of a zone that is down keep their votes for `liveness.zone_timeout`, and masters
without a quorum declare no death, so the wait has no end.

The control takes down west instead of east.
"""

import signal
import sys
import time

from operator_harness import (
    IS_CONTROL,
    MIB,
    generate_bytes,
    get_rack,
    log_message,
    run_reproduction,
)

RACKS_BY_ZONE = {"east": [1, 2, 3, 4], "west": [5, 6], "north": [7, 8]}


def check_promise(deployment):
    for zone, racks in RACKS_BY_ZONE.items():
        for rack in racks:
            deployment.zones_by_rack[f"rack{rack}"] = zone
            deployment.hosts += [f"127.0.{rack}.{number + 1}" for number in range(4 // len(racks))]
        for rack in racks[:2]:
            deployment.masters[f"master{rack}"] = f"127.0.{rack}.100"
    deployment.write_topology()
    preview = deployment.try_command(
        "init", deployment.directory / "topology.toml", deployment.directory / "preview"
    )
    log_message(f"warnings of init: {preview.stderr.decode()!r}")
    deployment.apply_topology()
    deployment.wait_until_healthy()
    content = generate_bytes(1, 3 * MIB)
    deployment.write_file("/file", content)
    log_message("status:", deployment.run_command("status").decode().split("\n\n")[0])

    down_zone = "west" if IS_CONTROL else "east"
    for name in list(deployment.processes):
        if deployment.zones_by_rack[get_rack(deployment.masters.get(name, name))] == down_zone:
            deployment.stop_node(name, signal.SIGKILL)
    time.sleep(5)
    deployment.write_file("/during_outage", content)
    masters = [name for name in deployment.masters if name in deployment.processes]
    backup = deployment.show_command(
        "master-state",
        "backup",
        deployment.directory / "backup",
        "--config",
        deployment.get_config(masters[0]),
        "--timeout",
        "15s",
    )

    if "follower" in sys.argv[1:]:
        masters.remove(deployment.get_status()["leader"])
        deployment.stop_node(masters[0])
        time.sleep(30)
        deployment.start_node(masters[0])
    else:
        names = list(deployment.processes)
        for name in names:
            deployment.stop_node(name, signal.SIGKILL)
        for name in names:
            deployment.start_node(name)
    write = deployment.show_command("put", "-", "/after", "--timeout", "45s", stdin=content)
    is_readable = deployment.is_file_intact("/file", content, timeout="10s")
    log_message("status:", deployment.run_command("status").decode().split("\n\n")[0])
    if write.returncode == 0 and is_readable and backup.returncode == 0:
        return None
    return (
        f"without zone {down_zone}: backup exit_status={backup.returncode}; after 45 s, put "
        f"exit_status={write.returncode} is_readable={is_readable}"
    )


run_reproduction(check_promise)
