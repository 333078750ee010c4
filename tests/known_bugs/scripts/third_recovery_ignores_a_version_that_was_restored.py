"""A version that one recovery has restored is no original for a recovery to another time.

Promise (security.md): a recovery "with another time restores that state".
Trigger: recoveries to Monday noon, Tuesday, and Monday evening leave Tuesday's content, with exit
status 0. Control: the first one is omitted.
Cause: the undeletion renews the change time, so IsUnchanged (client/tree_history.cc) is false.
"""

from mirror_harness import IS_CONTROL, format_result, run_reproduction, start_sites
from regression_harness import add_team, create_key, get_separated_time


def count_violations():
    with start_sites(1) as (_, site):
        add_team(site, "video")
        attacker = create_key(site, "video", "attacker", "--no-purge")
        path = "/video/restic/file"
        site.write_file(path, b"monday")
        noon, evening = get_separated_time(), get_separated_time()
        site.write_file(path, b"tuesday")
        tuesday = get_separated_time()
        attacker.write_file(path, b"garbage")
        for recovery_time in (noon, tuesday, evening)[IS_CONTROL:]:
            result = site.try_command(
                "undelete", "-r", "--oldest", "--deleted-after", recovery_time, "/video/restic"
            )
            actual = site.run_command("cat", path)
            print(f"actual={actual}", format_result(result))
        return int(result.returncode == 0 and actual != b"monday")


run_reproduction(count_violations)
