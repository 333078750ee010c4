"""A multipart upload must succeed under a quota that its object fits into. No fault is injected.

1. An object of 90 MiB in two parts has a quota of 100 MiB, and its second part is sent twice, as
after a lost response. 2. One object of 12 parts has a quota of 10 files. With `control`, the part
is sent once, and the second object has 8 parts.
"""

from s3_harness import IS_CONTROL, MIB, Gateway, call_s3, run_reproduction


def check_promise(cluster):
    cluster.start_nodes()
    gateway, failures = Gateway(cluster), []
    for team, quota, part_bytes, part_numbers in (
        ("bytes", "--bytes=100MiB", 45 * MIB, [1, 2] if IS_CONTROL else [1, 2, 2]),
        ("files", "--files=10", 5 * MIB, range(1, 9 if IS_CONTROL else 13)),
    ):
        client = gateway.create_client(cluster.add_team(team))
        cluster.run_command("team", "quota", team, quota)
        upload = {
            "Bucket": team,
            "Key": "object",
            "UploadId": client.create_multipart_upload(Bucket=team, Key="object")["UploadId"],
        }
        for number in part_numbers:
            status, response = call_s3(
                client.upload_part, **upload, PartNumber=number, Body=bytes(part_bytes)
            )
            if status != 200:
                print(f"{quota}: part {number}: {status} {response}")
                failures.append(quota)
                break
    return (
        bool(failures),
        f"{len(failures)} of 2 uploads that fit their quota were refused {failures}",
    )


run_reproduction(check_promise)
