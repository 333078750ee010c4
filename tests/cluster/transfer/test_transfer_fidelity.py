"""put and get copy exactly what they report, also after interruptions."""

import os
import re
import shlex
import signal
import stat
import struct
import subprocess

import pytest

from local_cluster import BINARY, KIB, MIB, generate_bytes, wait_until
from loop_file_system import VolatileFileSystem
from mounts import run_mount

CONTENT = generate_bytes(MIB)
OLD_TIME_NS = 1_000_000_000_123_456_789


def compute_crc32c(data, seed=0xFFFFFFFF):
    register = seed
    for byte in data:
        register ^= byte
        for _ in range(8):
            register = (register >> 1) ^ (0x82F63B78 if register & 1 else 0)
    return register ^ seed


def append_crc32c(data, seed=0xFFFFFFFF):
    return data + struct.pack("<I", compute_crc32c(data, seed))


def get_partial_name(name):
    return f".{name}.{compute_crc32c(name.encode()):08x}.rackfs-partial"


@pytest.fixture
def tree(tmp_path):
    (tmp_path / "tree").mkdir()
    return tmp_path / "tree"


def test_modes_and_times_are_preserved(shared_cluster, directory, tree, tmp_path):
    (tree / "directory").mkdir()
    (tree / "link").symlink_to("missing")
    for name, mode in [("directory/public", 0o644), ("private", 0o600)]:
        (tree / name).write_bytes(b"content")
        (tree / name).chmod(mode)
    names = [".", "directory", "directory/public", "private", "link"]
    for name in names:
        os.utime(tree / name, ns=(0, OLD_TIME_NS), follow_symlinks=False)
    shared_cluster.run_command("put", "-r", tree, directory)
    shared_cluster.run_command("put", tree / "private", directory)

    for source, destination in [("tree", "copy"), ("private", "single")]:
        assert shared_cluster.start_command("get", "-r", f"{directory}/{source}",
                                            tmp_path / destination, umask=0).wait() == 0

    def describe_entry(path):
        return stat.filemode(path.lstat().st_mode), path.lstat().st_mtime_ns

    for name in names:
        assert describe_entry(tmp_path / "copy" / name) == describe_entry(tree / name), name
    assert describe_entry(tmp_path / "single") == describe_entry(tree / "private")


@pytest.mark.parametrize("is_team_directory", [False, True])
def test_existing_root_gets_the_time_and_keeps_its_mode(shared_cluster, directory, add_team, tree,
                                                        tmp_path, is_team_directory):
    name, team_client = add_team()
    client, root = (team_client, f"/{name}") if is_team_directory else (shared_cluster, directory)
    (tree / "file").write_bytes(b"content")
    os.utime(tree, ns=(0, OLD_TIME_NS))
    (tmp_path / "copy").mkdir(mode=0o700)

    client.run_command("put", "-r", f"{tree}/.", root)
    client.run_command("get", "-r", f"{root}/.", tmp_path / "copy")

    assert not shared_cluster.get_report("stat", root)["attributes"]
    attributes = (tmp_path / "copy").stat()
    assert (attributes.st_mtime_ns, stat.S_IMODE(attributes.st_mode)) == (OLD_TIME_NS, 0o700)


def test_overwriting_tree_copy_skips_complete_copies(shared_cluster, directory, tree, tmp_path):
    names = ["complete", "content", "mode", "time"]
    for name in names:
        (tree / name).write_bytes(b"old")
        (tree / name).chmod(0o644)
        os.utime(tree / name, ns=(0, OLD_TIME_NS))
    (tmp_path / "copy").mkdir()

    def copy_tree():
        shared_cluster.run_command("put", "-r", "--overwrite", f"{tree}/.", directory)
        shared_cluster.run_command("get", "-r", "--overwrite", f"{directory}/.", tmp_path / "copy")
        return {name: (shared_cluster.get_report("stat", f"{directory}/{name}")["file_id"],
                       (tmp_path / "copy" / name).stat().st_ctime_ns) for name in names}

    first_identities = copy_tree()
    (tree / "content").write_bytes(b"new")
    os.utime(tree / "content", ns=(0, OLD_TIME_NS))
    (tree / "mode").chmod(0o600)
    os.utime(tree / "time", ns=(0, 2 * OLD_TIME_NS))

    assert copy_tree()["complete"] == first_identities["complete"]
    for name in names:
        source, copy = ((path.read_bytes(), path.stat().st_mode, path.stat().st_mtime_ns)
                        for path in (tree / name, tmp_path / "copy" / name))
        assert copy == source, name


@pytest.mark.root
def test_tree_is_copied_into_a_directory_of_another_user(shared_cluster, directory, tree):
    (tree / "shared").mkdir()
    (tree / "shared/file").write_bytes(b"content")
    shared_cluster.run_command("put", "-r", f"{tree}/.", directory)
    (tree / "shared/file").unlink()
    os.chown(tree / "shared", 1, 1)

    subprocess.run(["setpriv", "--bounding-set=-fowner", BINARY, "get", "-r", f"{directory}/.",
                    tree], env=shared_cluster.environment, check=True)

    assert (tree / "shared/file").read_bytes() == b"content"


def test_printed_continuation_keeps_the_options(shared_cluster, directory, tree, tmp_path):
    (tree / "link").symlink_to(tmp_path / "late file")
    error = shared_cluster.get_error("--timeout=90s", "put", "-rL", "--bwlimit=1Gbit", tree,
                                     directory)
    (tmp_path / "late file").write_bytes(b"content")

    arguments = shlex.split(re.search("`rackfs (put .*)`", error)[1])
    shared_cluster.run_command(*arguments)

    assert shared_cluster.read_file(f"{directory}/tree/link") == b"content"
    assert {"90s", "1Gbit"} <= set(arguments)


@pytest.mark.parametrize("suffix", [b"", b"footer"])
def test_changed_file_with_its_own_checksum_is_not_skipped(shared_cluster, directory, tree, suffix):
    def write_payload(payload):
        (tree / "file").write_bytes(append_crc32c(payload) + suffix)
        os.utime(tree / "file", ns=(0, OLD_TIME_NS))

    write_payload(b"old content")
    shared_cluster.run_command("put", "-r", f"{tree}/.", directory)
    write_payload(b"new content")

    assert "--overwrite" in shared_cluster.get_error("put", "-r", f"{tree}/.", directory)
    assert "--overwrite" in shared_cluster.get_error("get", "-r", f"{directory}/.", tree)
    assert "differs" in shared_cluster.get_error("checksum", f"{directory}/file", tree / "file")


def test_resumed_download_fills_a_hole_that_has_the_right_checksum(shared_cluster, directory, tree):
    content = append_crc32c(generate_bytes(4 * KIB - 4), seed=0) * 16
    shared_cluster.write_file(f"{directory}/file", content)
    file = shared_cluster.get_report("stat", f"{directory}/file")
    trailer = f"rackfs-partial 1 file_id={file['file_id']} version={file['version']} size=65536"
    (tree / get_partial_name("file")).write_bytes(bytes(65536) + trailer.encode().ljust(128, b"\n"))

    shared_cluster.run_command("get", f"{directory}/file", tree)

    assert (tree / "file").read_bytes() == content


def test_stored_file_with_the_name_of_a_partial_file_is_retrieved(shared_cluster, directory, tree):
    names = ["file", get_partial_name("file"), get_partial_name(get_partial_name("file"))]
    for name in names:
        shared_cluster.write_file(f"{directory}/{name}", name.encode())

    shared_cluster.run_command("get", "-r", f"{directory}/.", tree)

    assert {path.name: path.read_text() for path in tree.iterdir()} == dict(zip(names, names))


def test_partial_file_that_is_linked_to_another_name_is_not_reused(shared_cluster, directory, tree):
    shared_cluster.write_file(f"{directory}/file", b"new")
    (tree / "published").write_bytes(b"old")
    (tree / "published").chmod(0o644 | stat.S_ISVTX)
    os.link(tree / "published", tree / get_partial_name("file"))

    shared_cluster.run_command("get", f"{directory}/file", tree)

    assert {path.name: path.read_text() for path in tree.iterdir()} == {
        "published": "old", "file": "new"}


def test_read_only_partial_file_is_replaced(shared_cluster, directory, tree):
    shared_cluster.write_file(f"{directory}/file", CONTENT)
    (tree / get_partial_name("file")).touch(mode=0o444 | stat.S_ISVTX)
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []

    subprocess.run([*prefix, BINARY, "get", f"{directory}/file", tree],
                   env=shared_cluster.environment, check=True)

    assert {path.name: path.read_bytes() for path in tree.iterdir()} == {"file": CONTENT}


def test_suspended_download_does_not_replace_a_newer_file(cluster, tree):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", CONTENT)
    with cluster.pause_nodes(role="chunkserver"):
        download = cluster.start_command("get", "--overwrite", "/file", tree)
        wait_until(lambda: any(tree.iterdir()))
        download.send_signal(signal.SIGSTOP)
    (tree / "file").write_bytes(b"newer")
    download.send_signal(signal.SIGCONT)

    assert download.wait() == 1
    assert {path.name: path.read_bytes() for path in tree.iterdir()} == {"file": b"newer"}


def test_tree_copy_refuses_an_entry_of_another_type(shared_cluster, directory, tree):
    shared_cluster.write_file(f"{directory}/file", b"")
    assert "onto the file" in shared_cluster.get_error("put", "-r", tree, f"{directory}/file")
    os.mkfifo(tree / "file")
    assert "file" in shared_cluster.get_error("get", "-r", f"{directory}/.", tree)


def test_closed_standard_input_is_not_an_empty_file(shared_cluster, directory):
    for source in ("-", "/dev/stdin"):
        upload = shared_cluster.start_command("put", source, f"{directory}/file",
                                              preexec_fn=lambda: os.close(0))
        assert upload.wait() == 1


def test_master_address_without_a_port_names_the_file(shared_cluster, tmp_path):
    config_file = tmp_path / "client.toml"
    config_file.write_text(shared_cluster.config_file.read_text().replace(
        "masters = [", 'masters = ["127.0.0.1", '))

    assert str(config_file) in shared_cluster.get_error("ls", "/", "--config", config_file)


@pytest.mark.root
def test_write_error_at_the_close_of_standard_output_is_reported(shared_cluster, directory,
                                                                 add_team, tmp_path):
    team, _ = add_team()
    shared_cluster.run_command("team", "quota", team, "--bytes=1")
    shared_cluster.write_file(f"{directory}/file", b"content")

    with run_mount(shared_cluster, tmp_path / "mount", "--path", f"/{team}") as mount_point:
        result = subprocess.run(["sh", "-c", 'exec "$0" cat "$1" >"$2"', BINARY,
                                 f"{directory}/file", mount_point / "copy"],
                                env=shared_cluster.environment, check=False)

    assert result.returncode == 1


@pytest.mark.root
def test_skipped_file_and_directory_mode_survive_a_local_power_cut(
        shared_cluster, directory, create_file_system, tree, tmp_path):
    (tree / "file").write_bytes(CONTENT)
    (tree / "read_only").mkdir(mode=0o550)
    shared_cluster.run_command("put", "-r", f"{tree}/.", directory)
    file_system = create_file_system(tmp_path / "local", 64 * MIB, VolatileFileSystem)
    (file_system.mount_point / "file").write_bytes(CONTENT)

    shared_cluster.run_command("get", "-r", f"{directory}/.", file_system.mount_point)
    file_system.cut_power()
    file_system.remount_image()

    assert (file_system.mount_point / "file").read_bytes() == CONTENT
    assert stat.S_IMODE((file_system.mount_point / "read_only").stat().st_mode) == 0o550


def test_get_preserves_the_default_mode_of_a_mount(shared_cluster, directory, mount, tmp_path):
    (mount / "file").touch(0o644, exist_ok=False)
    download = shared_cluster.start_command("get", f"{directory}/file", tmp_path, umask=0o002)
    assert download.wait() == 0
    assert (tmp_path / "file").stat().st_mode == (mount / "file").stat().st_mode
