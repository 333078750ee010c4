"""A team with only read access must not be able to stop the owner's writes.

`ingest` (quota 64 MiB, the least `quota.overhead_allowance` of 1 GiB) repeatedly puts 31 MiB of raw
data and a small report, and then purges both. `archive` has read access, copies each report into
its own directory, and sets a retention lock on its copy. That needs 4 GB of space. With `control`,
the copies are not locked.
"""

import os
import time

from s3_harness import IS_CONTROL, MIB, Gateway, call_s3, run_reproduction


def check_promise(cluster):
    cluster.start_nodes(
        chunk_size="32MiB",
        settings={
            "quota.overhead_allowance": "1GiB",
            "compaction.interval": "2s",
            "gc.deletion_delay": "1s",
        },
    )
    owner_config, reader_config, gateway = (
        cluster.add_team("ingest"),
        cluster.add_team("archive"),
        Gateway(cluster),
    )
    cluster.run_command("team", "quota", "ingest", "--bytes", "64MiB")
    cluster.run_command("team", "grant", "ingest", "archive", "read", config=owner_config)
    owner, reader, raw_data = (
        gateway.create_client(owner_config),
        gateway.create_client(reader_config),
        os.urandom(31 * MIB),
    )

    def put_with_retries(key, content):
        """Allows 30 s for compaction."""
        for _ in range(15):
            status, response = call_s3(owner.put_object, Bucket="ingest", Key=key, Body=content)
            if status == 200:
                return None
            time.sleep(2)
        return f"{status} {response}"

    for index in range(48):
        error = put_with_retries("raw", raw_data) or put_with_retries("report", b"report")
        if not error:
            reader.copy_object(Bucket="archive", Key=f"report{index}", CopySource="ingest/report")
            if not IS_CONTROL:
                cluster.run_command(
                    "lock", f"/archive/report{index}", "--for", "365d", config=reader_config
                )
        owner.delete_objects(
            Bucket="ingest", Delete={"Objects": [{"Key": "report"}, {"Key": "raw"}]}
        )
        cluster.run_command("trash", "purge", "/ingest", config=owner_config)
        if error:
            cluster.run_command("team", "grant", "ingest", "archive", "none", config=owner_config)
            if not (error := put_with_retries("raw", raw_data)):
                return False, "the owner can write after withdrawing the grant"
            team = cluster.get_report("team", "list", "ingest")[0]
            print(f"round {index}: {error}")
            return (
                True,
                (
                    f"ingest has {team['used_bytes']} bytes and {team['trash_bytes']} in the trash,"
                    " and cannot write after withdrawing the grant; archive stores"
                    f" {cluster.get_report('du', '/archive')['size']} bytes"
                ),
            )
    return False, "48 rounds succeeded"


run_reproduction(check_promise)
