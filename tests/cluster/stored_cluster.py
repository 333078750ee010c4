"""Writes the archive of a small cluster, which test_stored_cluster.py opens with later versions.

For each release, run with its binary:

    RACKFS_BINARY=... python3 tests/cluster/stored_cluster.py
"""

import contextlib
import fcntl
import hashlib
import json
import shutil
import tarfile
import tempfile
from pathlib import Path

from local_cluster import KIB, MIB, CommandLine, LocalCluster, generate_bytes
from s3_gateway import Gateway

ARCHIVE_DIRECTORY = Path(__file__).parent / "stored_clusters"
# The masters' addresses are part of their state. No other test uses this host.
HOST = "127.0.10.1"
# The feature level at which each release starts a cluster, and that of the binary under test.
RELEASE_LEVELS = {"0.1.0": 1, "0.2.0": 2, "0.3.0": 3, "0.4.0": 4, "0.5.0": 5}
MIN_SERVED_FEATURE_LEVEL = 4
MAX_FEATURE_LEVEL = 5


def generate_periodic_bytes(size, seed):
    """The result compresses well, and the prime period makes its blocks differ."""
    return (generate_bytes(251, seed) * (size // 251 + 1))[:size]


def describe_tree(cluster, path="/"):
    """Returns the metadata and content hash of each entry below `path`."""
    entries = {}
    for name in cluster.list_names(path):
        child = f"{path.rstrip('/')}/{name}"
        entry = entries[child] = cluster.get_report("stat", child)
        entry.pop("verified_since", None)
        if entry["type"] == "directory":
            entries |= describe_tree(cluster, child)
        else:
            entry["sha256"] = hashlib.sha256(cluster.read_file(child)).hexdigest()
    return entries


def describe_cluster(cluster):
    return {"tree": list(describe_tree(cluster).items()),
            "trash": cluster.get_report("trash", "list"),
            "teams": cluster.get_report("team", "list"),
            "background": cluster.get_report("status")["background_policy"]}


def run_file_commands(team, root):
    for name, size in {"empty": 0, "small": 100, "large": 2 * MIB + 70 * KIB, "patched": 200 * KIB,
                       "removed": KIB, "restored": KIB, "purged": KIB, "replaced": KIB}.items():
        team.write_file(f"{root}/{name}", generate_periodic_bytes(size, root + name))
    for line in ["mkdir -p @/a/b/c", "put --overwrite - @/replaced", "append - @/appended",
                 "append - @/appended", "append --record - @/records",
                 "append --record - @/records", "write - @/patched --offset 65000",
                 "truncate @/patched --size 150000", "truncate @/patched --size 300000",
                 "concat @/small @/large @/a/joined", "snapshot @/a @/snapshot",
                 "mv @/small @/a/b/größe", "rm @/removed", "rm @/restored", "undelete @/restored",
                 "rm @/purged", "trash purge @/purged", "rm -r @/snapshot/b",
                 "attributes @/large --set codec=prores --set draft=1",
                 "attributes @/large --remove draft", "lock @/large --until 2200-01-01"]:
        team.run_command(*line.replace("@", root).split(), stdin=generate_periodic_bytes(KIB, line))


def run_s3_requests(cluster, team, bucket):
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client(team)
        s3.put_object(Bucket=bucket, Key="object", Body=b"object", Metadata={"camera": "a"})
        upload = s3.create_multipart_upload(Bucket=bucket, Key="upload")
        s3.upload_part(Bucket=bucket, Key="upload", UploadId=upload["UploadId"], PartNumber=1,
                       Body=b"part")


def populate_team(cluster, name):
    config_file = cluster.directory / f"{name}.toml"
    cluster.run_command("team", "add", name, "--client-config", f"{config_file}.revoked")
    [key_id] = cluster.get_report("team", "list", name)[0]["key_ids"]
    cluster.run_command("team", "key", "create", name, "--client-config", config_file)
    cluster.run_command("team", "key", "revoke", name, "--id", key_id)
    cluster.run_command("team", "quota", name, "--bytes", "1GiB", "--files", 1000)
    team = CommandLine(config_file)
    team.program = cluster.program
    run_file_commands(team, f"/{name}")
    run_s3_requests(cluster, team, name)


def create_cluster(cluster, host, *topology, settings=None):
    """Leaves the configuration of a cluster on `host`, without any data."""
    cluster.start_nodes(*topology, "--chunk-size=1MiB", settings={
        "trash.lifetime": "36500d", "staging.lifetime": "36500d", **(settings or {})})
    cluster.stop_nodes()
    for path in cluster.directory.glob("rack*"):
        shutil.rmtree(path)
    for path in cluster.directory.rglob("*.toml"):
        path.write_text(path.read_text().replace("127.0.0.1", host))


def populate_cluster(cluster):
    """The team `early` precedes the snapshot and the backup; `late` is only in the log."""
    directory = cluster.directory
    create_cluster(cluster, HOST, "--racks=3", "--chunkservers-per-rack=1")
    cluster.start_nodes(settings={"paxos.snapshot_log_size": "4KiB"})

    populate_team(cluster, "early")
    cluster.stop_nodes()
    cluster.start_nodes(settings={"paxos.snapshot_log_size": "64MiB"})
    (directory / "backup.json").write_text(json.dumps(describe_cluster(cluster)))
    cluster.run_command("master-state", "backup", directory / "backup",
                        "--config", directory / "config/master1.toml")
    populate_team(cluster, "late")
    cluster.run_command("team", "grant", "early", "late", "read")
    cluster.run_command("background", "--set", "scrub=50%")
    for duration in "1h", "0":
        cluster.run_command("maintenance", "rack1", "--for", duration)
    (directory / "cluster.json").write_text(json.dumps(describe_cluster(cluster)))
    assert len(list(directory.glob("rack*/master*/paxos/*.snapshot"))) == 3
    cluster.signal_nodes()


@contextlib.contextmanager
def unpack_cluster(cluster, name, host):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"{name}.tar.xz", cluster.directory)
    # Every copy of an archive has the same addresses.
    with open(Path(tempfile.gettempdir(), f"rackfs-{host}.lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield cluster
        cluster.stop_nodes()


def write_archive(populate, suffix=""):
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        try:
            populate(cluster)
        finally:
            cluster.stop_nodes()
        for name in "logs", "run", "audit":
            shutil.rmtree(cluster.directory / name)
        version = cluster.run_command("--version").decode().split()[-1]
        with tarfile.open(ARCHIVE_DIRECTORY / f"{version}{suffix}.tar.xz", "w:xz") as archive:
            archive.add(directory, ".")


if __name__ == "__main__":
    write_archive(populate_cluster)
