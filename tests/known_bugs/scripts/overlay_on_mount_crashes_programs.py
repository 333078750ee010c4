"""With a mount as the lower layer of overlayfs, programs crash and copy-up fails with EINVAL.

The control uses the same files directly in the mount.
"""

import shutil
import subprocess
import sys

from mount_harness import IS_CONTROL, MIB, run_reproduction

MAPPING_PROGRAM = """
import mmap, sys
with open(sys.argv[1], "rb") as file:
    assert mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)[0] == 120
"""


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_command("mkdir", "/data")
    directory = cluster.start_mount("mount", "--path", "/data").path
    shutil.copy("/bin/ls", directory / "program")
    (directory / "file").write_bytes(b"x" * MIB)
    if not IS_CONTROL:
        upper, work, merged = (cluster.root / name for name in ("upper", "work", "merged"))
        for path in (upper, work, merged):
            path.mkdir()
        subprocess.run(
            [
                "mount",
                "-t",
                "overlay",
                "overlay",
                merged,
                "-o",
                f"lowerdir={directory},upperdir={upper},workdir={work}",
            ],
            check=True,
        )
        cluster.callback(subprocess.run, ["umount", "--lazy", merged])
        directory = merged
    commands = {
        "execve": [directory / "program", "/"],
        "mmap": [sys.executable, "-c", MAPPING_PROGRAM, directory / "file"],
        "append": ["sh", "-c", f"echo line >> {directory / 'file'}"],
    }
    exit_statuses = {
        name: subprocess.run(command, capture_output=True, timeout=30).returncode
        for name, command in commands.items()
    }
    return any(exit_statuses.values()), f"exit_statuses={exit_statuses}"


run_reproduction(run_scenario)
