"""After `team add video`, no path selects what was deleted below /video before.

`team add` refuses an existing directory, so the administrator removes /video first. `undelete`
then reports that the trash has no such entry, and `trash list /video` and `fsck /video` omit it.

With the argument `control`, the team has another name.
"""

from deployment import IS_CONTROL, run_reproduction


def check_promise(cluster):
    cluster.start_cluster(4)
    cluster.write_file("/video/file", b"content")
    cluster.run_command("rm", "-r", "/video")
    cluster.run_command("team", "add", "audio" if IS_CONTROL else "video", "--client-config", "-")
    counts = {
        "trash list /": len(cluster.get_report("trash", "list", "/")),
        "trash list /video": len(cluster.get_report("trash", "list", "/video")),
        "fsck /video": cluster.get_report("fsck", "/video")["checked_files"],
    }
    result = cluster.try_command("undelete", "/video", "--to", "/restored")
    if result.returncode != 0 or set(counts.values()) != {1}:
        return f"entry_counts={counts} undelete_error={result.stderr.decode().strip()}"
    return None


run_reproduction(check_promise)
