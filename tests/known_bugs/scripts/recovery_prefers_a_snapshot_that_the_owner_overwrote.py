"""The recovery replaces the owner's latest file with a snapshot that a --no-purge key had planted.

Promise (security.md): a file that an unrestricted key has written since has its newest version.
Trigger: the key snapshots monday to tuesday, and the owner then overwrites tuesday/file.
Control: the key writes tuesday/file instead.
Cause: FindLaterSnapshots (client/tree_recovery.cc) detects only a snapshot that follows another
version at its path, so this one counts as an original.
"""

from mirror_harness import IS_CONTROL, format_result, run_reproduction, start_sites
from regression_harness import add_team, create_key, get_separated_time


def count_violations():
    with start_sites(1) as (_, site):
        add_team(site, "video")
        attacker = create_key(site, "video", "attacker", "--no-purge")
        path = "/video/tuesday/file"
        site.write_file("/video/monday/file", b"monday")
        attack_time = get_separated_time()
        if IS_CONTROL:
            attacker.write_file(path, b"monday")
        else:
            attacker.run_command("snapshot", "/video/monday", "/video/tuesday")
        site.write_file(path, b"tuesday")
        result = site.try_command(
            "undelete", "-r", "--oldest", "--deleted-after", attack_time, "/video"
        )
        actual = site.run_command("cat", path)
        print(f"actual={actual}", format_result(result))
        return int(result.returncode == 0 and actual != b"tuesday")


run_reproduction(count_violations)
