"""A successful download survives a power cut of the local file system."""

import pytest

from local_cluster import KIB, MIB, generate_bytes
from loop_file_system import VolatileFileSystem

pytestmark = pytest.mark.root


@pytest.mark.parametrize("is_recursive", [False, True])
def test_download_survives_a_local_power_cut(shared_cluster, directory, create_file_system,
                                             tmp_path, is_recursive):
    """An unsynced file would contain zeros, and an unsynced directory would lack the file."""
    content = generate_bytes(100 * KIB)
    shared_cluster.write_file(f"{directory}/file", content)
    file_system = create_file_system(tmp_path / "local", 64 * MIB, VolatileFileSystem)
    source = ["-r", f"{directory}/."] if is_recursive else [f"{directory}/file"]

    shared_cluster.run_command("get", *source, file_system.mount_point)
    file_system.cut_power()
    file_system.remount_image()

    assert (file_system.mount_point / "file").read_bytes() == content
