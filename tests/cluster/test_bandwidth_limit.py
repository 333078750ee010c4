"""--bwlimit. Durations have only lower bounds, which hold on a machine of any speed."""

import contextlib
import time

import pytest

from local_cluster import KIB, MIB, generate_bytes

CONTENT = generate_bytes(MIB + 5)
LIMIT_OPTION = "--bwlimit=1MiB/s"
# The last step of a transfer, up to 250 ms of the rate, and a burst of 50 ms are not waited for.
MIN_SECONDS = 0.7


@contextlib.contextmanager
def expect_limited_rate():
    start_time = time.monotonic()
    yield
    assert time.monotonic() - start_time >= MIN_SECONDS


@pytest.mark.parametrize("command", ["put --overwrite", "append", "write --non-atomic --offset=0"])
def test_limit_applies_to_standard_input(shared_cluster, directory, command):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"")
    with expect_limited_rate():
        shared_cluster.run_command(*command.split(), LIMIT_OPTION, "-", path, stdin=CONTENT)
    assert shared_cluster.read_file(path) == CONTENT


def test_limit_applies_to_standard_output(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, CONTENT)
    with expect_limited_rate():
        assert shared_cluster.run_command("cat", LIMIT_OPTION, "--offset=5", path) == CONTENT[5:]


@pytest.mark.parametrize("file_size", [32 * KIB, 128 * KIB])
def test_files_of_a_tree_share_one_limit(shared_cluster, directory, tmp_path, file_size):
    expected = {str(offset): CONTENT[offset:offset + file_size]
                for offset in range(0, len(CONTENT), file_size)}
    input_directory, output_directory = tmp_path / "input", tmp_path / "output"
    input_directory.mkdir()
    for name, content in expected.items():
        (input_directory / name).write_bytes(content)
    with expect_limited_rate():
        shared_cluster.run_command("put", "-r", LIMIT_OPTION, input_directory, f"{directory}/tree")
    with expect_limited_rate():
        shared_cluster.run_command("get", "-r", LIMIT_OPTION, f"{directory}/tree", output_directory)
    assert {path.name: path.read_bytes() for path in output_directory.iterdir()} == expected


@pytest.mark.parametrize(("command", "exit_status", "expected_message"), [
    ("put --bwlimit=100", 2, "unit is missing"),
    ("put --bwlimit=1bit", 1, "at least 1B/s"),
    (f"append --record {LIMIT_OPTION}", 1, "omit --bwlimit or --record"),
    (f"write --offset=0 {LIMIT_OPTION}", 1, "requires --non-atomic"),
])
def test_unusable_limit_is_refused(shared_cluster, directory, command, exit_status,
                                   expected_message):
    assert expected_message in shared_cluster.get_error(
        *command.split(), "-", f"{directory}/file", stdin=b"content", exit_status=exit_status)
    assert shared_cluster.list_names(directory) == []
