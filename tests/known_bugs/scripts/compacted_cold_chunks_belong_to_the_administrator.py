"""Compaction of a team's cold files moves their charge to the administrator.

Promise (design/compaction.md): the team "from feature level 5 on is charged for the new chunk".
Trigger: the files are cold. Control: they are standard.
Cause: CompactionJob::SwapRange omits `chunks` for an encoded copy, and Mutation::CompactFile sets
the owner only of those.
"""


from known_harness import (  # noqa: E402
    IS_CONTROL,
    KIB,
    MIB,
    generate_bytes,
    log_message,
    run_reproduction,
    wait_until,
)


def check_owner(deployment):
    def list_charges():
        return {
            team["name"]: team["cold_bytes"] + team["unreferenced_bytes"]
            for team in deployment.get_report("team", "list")
        }

    deployment.start_cluster(
        5, 4, gc__deletion_delay="1s", parity__interval="1s", compaction__interval="2s"
    )
    config = deployment.directory / "video.toml"
    deployment.run_command("team", "add", "video", "--client-config", config)
    paths = [f"/video/{index}" for index in range(20)]
    for path in paths:
        deployment.run_command(
            "put", "-", path, "--config", config, stdin=generate_bytes(path, MIB)
        )
    if not IS_CONTROL:
        deployment.run_command("storage-class", "/video", "cold")
        wait_until(lambda: list_charges()["video"] == 20 * MIB)
    chunk_ids = {path: deployment.list_chunk_ids(path) for path in paths}
    for path in paths:
        deployment.run_command("truncate", path, "--size", 300 * KIB)
    wait_until(lambda: all(deployment.list_chunk_ids(path) != chunk_ids[path] for path in paths))
    for path in paths:
        deployment.run_command("truncate", path, "--size", 290 * KIB)
    wait_until(lambda: list_charges()["admin"] > MIB, timeout=10, is_required=False)
    charges = list_charges()
    log_message(f"charges={charges}")
    return charges["admin"] > 0 and "the administrator is charged for the chunks of a team"


run_reproduction(check_owner)
