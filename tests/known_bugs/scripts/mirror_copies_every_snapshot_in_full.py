"""`sync` sends and stores every nightly read-only snapshot in full, until the quota stops the
mirror.

Promise: Y10, Y11 (unchanged content is not copied), K10 and docs/mirroring.md ("Files are
recognized by their version"). Trigger: the commands of docs/security.md (snapshots in
/video/snapshots) and docs/mirroring.md (sync /video /video --delete), with the same byte quota at
both sites. The first site uses a third of it. Cause: Planner indexes only displaced destination
files as bases (src/mirror/mirror_plan.cc), so a new file whose version equals that of an unchanged
destination file is copied again. The copy is writable, and so is charged in full.
"""
from archive_harness import (
    IS_CONTROL,
    MIB,
    add_team,
    json,
    path_exists,
    run_rackfs,
    run_scenario,
    start_cluster,
    write_random_file,
)

NIGHT_COUNT = 4


def run_nightly_jobs():
    sites = []
    for name in "ab":
        administrator = start_cluster(name)
        sites.append(add_team("video", administrator, f"{name}.toml"))
        run_rackfs("team", "quota", "video", "--bytes", "100MiB", config=administrator)
    site_a, site_b = sites
    for index in range(4):
        write_random_file(f"masters/{index}.mov", 8 * MIB)
    run_rackfs("put", "-r", "masters/.", "/video/masters", config=site_a)
    run_rackfs("mkdir", "/video/snapshots", config=site_a)
    sync = ["sync", "/video", "/video", "--destination-config", site_b, "--delete", "--json"]
    run_rackfs(*sync, config=site_a)
    copied_bytes = failure_count = 0
    for night in range(NIGHT_COUNT):
        if not IS_CONTROL:
            run_rackfs(
                "snapshot",
                "--read-only",
                "--expires",
                "30d",
                "/video/masters",
                f"/video/snapshots/{night}",
                config=site_a,
            )
        result = run_rackfs(*sync, config=site_a, check=False)
        if result.returncode == 0:
            copied_bytes += json.loads(result.stdout)["copied_bytes"]
        else:
            failure_count += 1
    write_random_file("new.mov", 8 * MIB)
    run_rackfs("put", "new.mov", "/video/masters/new.mov", config=site_a)
    failure_count += run_rackfs(*sync, config=site_a, check=False).returncode != 0
    is_mirrored = path_exists("/video/masters/new.mov", site_b)
    for site in sites:
        run_rackfs("team", "list", config=site)
    return (
        copied_bytes > 0 or failure_count > 0 or not is_mirrored,
        (
            f"unchanged_mib_copied={copied_bytes // MIB}"
            f" failed_run_count={failure_count} new_file_is_mirrored={is_mirrored}"
        ),
    )


run_scenario(run_nightly_jobs)
