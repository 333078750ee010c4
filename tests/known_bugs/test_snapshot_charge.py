"""The charge of read-only snapshots follows a purge only after a scan."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import MIB, generate_bytes

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_read_only_snapshots_stay_within_the_quota(shared_cluster, add_team):
    name, owner = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=1MiB")
    path = f"/{name}/file"
    for index in range(5):
        if owner.try_command("put", "-", path, stdin=generate_bytes(MIB, index)).returncode != 0:
            break
        owner.run_command("snapshot", "--read-only", "--expires=1h", path, f"{path}{index}")
        owner.run_command("rm", "--purge", path)

    stored_bytes = owner.get_report("stat", f"/{name}")["size"]
    check_promise(stored_bytes <= 2 * MIB, f"stored_bytes={stored_bytes} max_bytes={MIB}")
