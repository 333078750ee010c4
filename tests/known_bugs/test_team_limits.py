"""What a team can store beyond its quota, and learn about other teams."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import MIB, generate_bytes

pytestmark = pytest.mark.known_bug


# A scan of the snapshots can come in time.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_read_only_snapshots_are_charged_once_their_source_is_gone(shared_cluster, add_team):
    name, team = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=1MiB")
    path = f"/{name}/file"
    for index in range(3):
        if team.try_command("put", "-", path, stdin=generate_bytes(MIB, index)).returncode != 0:
            break
        team.run_command("snapshot", "--read-only", "--expires=1h", path, f"{path}{index}")
        team.run_command("rm", "--purge", path)

    size = team.get_report("stat", f"/{name}")["size"]
    check_promise(size <= MIB, f"the team stores size={size} under a quota of 1 MiB")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_grant_does_not_reveal_whether_a_team_exists(add_team):
    (name, team), (other_name, _) = add_team(), add_team()
    team.run_command("team", "grant", name, other_name, "read")

    result = team.try_command("team", "grant", name, "absent", "read")

    check_promise(result.returncode == 0, f"the answers differ: {result.stderr}")
