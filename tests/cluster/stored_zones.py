"""Writes the archive of a cluster with zones, stripes, restricted keys and a mirror.

test_stored_zones.py opens it with later versions. For each release from 0.4.0 on, run with its
binary:

    RACKFS_BINARY=... python3 tests/cluster/stored_zones.py
"""

import json
import time

from local_cluster import KIB, MIB, CommandLine, wait_until
from stored_cluster import (RELEASE_LEVELS, create_cluster, describe_cluster,
                            generate_periodic_bytes, write_archive)

HOST = "127.0.10.2"
KEY_OPTIONS = {"no_purge": ("--no-purge",), "path": ("--path", "/video/projects"),
               "expiring": ("--expires", "10000d", "--label", "nightly")}
# The data members of RS(10,8), the code for three zones.
COLD_FILE_COUNT = 10
# 0.4.0 leaves this file without parity when the others of its stripe are purged.
WEAK_PATH = "/archive/cold/0"


def get_client(cluster, name):
    return CommandLine(cluster.directory / f"{name}.toml")


def write_files(client, directory, file_count, file_bytes):
    client.run_command("mkdir", directory)
    for index in range(file_count):
        path = f"{directory}/{index}"
        client.write_file(path, generate_periodic_bytes(file_bytes, path))


def mirror_projects(cluster):
    owner = get_client(cluster, "video")
    return owner.get_report("sync", "/video/projects", "/video/mirror", "--delete",
                            "--destination-config", owner.config_file)


def back_up_masters(cluster):
    (cluster.directory / "backup").unlink(missing_ok=True)
    cluster.run_command("master-state", "backup", cluster.directory / "backup",
                        "--config", cluster.directory / "config/master1.toml")


def populate_zones(cluster):
    create_cluster(cluster, HOST, "--racks=9", "--zones=3", "--chunkservers-per-rack=3",
                   settings={"gc.deletion_delay": "1s", "liveness.dead_timeout": "5s"})
    cluster.start_nodes()
    for team_name in "video", "archive":
        cluster.run_command("team", "add", team_name,
                            "--client-config", get_client(cluster, team_name).config_file)
        write_files(get_client(cluster, team_name), f"/{team_name}/cold", COLD_FILE_COUNT, MIB)
        cluster.run_command("storage-class", f"/{team_name}/cold", "cold")
    for name, options in KEY_OPTIONS.items():
        cluster.run_command("team", "key", "create", "video", *options,
                            "--client-config", get_client(cluster, name).config_file)
    owner = get_client(cluster, "video")
    write_files(owner, "/video/projects", 4, 2 * MIB + 70 * KIB)
    owner.run_command("storage-class", "/video/projects", "cold", "--after", "10000d")
    owner.run_command("snapshot", "/video/projects", "/video/snapshot", "--read-only",
                      "--expires", "10000d")
    get_client(cluster, "no_purge").run_command("truncate", "/video/projects/0", "--size", "1KiB")
    mirror_projects(cluster)
    cluster.run_command("wait-healthy", "--encoded", "--timeout=3m")
    # The request of wait-healthy to encode everything has then expired.
    time.sleep(12)
    for index in range(1, COLD_FILE_COUNT):
        cluster.run_command("rm", "--purge", f"/archive/cold/{index}")
    if cluster.get_report("status")["feature_level"] == RELEASE_LEVELS["0.4.0"]:
        wait_until(lambda: cluster.get_report("status")["cold"]["stripes"] == 1)
    else:
        cluster.run_command("wait-healthy", "--encoded", "--timeout=3m")
    back_up_masters(cluster)
    description = describe_cluster(cluster) | {"keys": owner.get_report("team", "key", "list",
                                                                        "video")}
    (cluster.directory / "cluster.json").write_text(json.dumps(description))
    cluster.signal_nodes()


if __name__ == "__main__":
    write_archive(populate_zones, "-zones")
