"""Commands that have few file descriptors."""

from pathlib import Path

import pytest

from local_cluster import BINARY, MIB, CommandLine, generate_blocks


@pytest.mark.skipif(b"__ubsan_handle" in Path(BINARY).read_bytes(),
                    reason="the checks of sanitizers need free descriptors")
def test_download_succeeds_with_few_descriptors(shared_cluster, directory, tmp_path):
    # Large enough for a fast stream to start its fetch workers.
    content = b"".join(generate_blocks(96 * MIB))
    shared_cluster.write_file(f"{directory}/file", content)
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["prlimit", "--nofile=14"]

    client.run_command("get", f"{directory}/file", tmp_path / "copy")

    assert (tmp_path / "copy").read_bytes() == content
