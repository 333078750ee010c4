"""The status and the metadata of an S3 response agree with what is stored."""

import copy
import datetime
import http.client
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import KIB, MIB, CommandLine, generate_bytes, wait_until
from s3_gateway import Gateway, read_response
from test_corruption import CONTENT, DAMAGED_OFFSET, flip_bit

SMALL_CLUSTER = ("--racks=3", "--chunkservers-per-rack=1")


def start_upload(s3, bucket, content=b"part", **options):
    """Returns the arguments that complete a new upload with one part."""
    upload = {"Bucket": bucket, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **options)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
    return {**upload, "MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}


def format_completion(upload):
    [part] = upload["MultipartUpload"]["Parts"]
    return (f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{part['ETag']}</ETag>"
            "</Part></CompleteMultipartUpload>").encode()


def test_delete_of_a_bucket_that_is_being_created_names_no_key(gateway, bucket):
    def create_and_delete(_):
        gateway.send_request("PUT", f"/{bucket}")
        return gateway.send_request("DELETE", f"/{bucket}")

    with ThreadPoolExecutor(8) as executor:
        results = set(executor.map(create_and_delete, range(400)))

    assert {body for status, body in results if status == 404} <= {b"NoSuchBucket"}


def test_put_without_a_key_is_not_taken_for_create_bucket(gateway, bucket):
    assert gateway.send_request("PUT", f"/{bucket}/", b"content") == (400, b"MalformedXML")
    assert gateway.send_request(
        "PUT", f"/{bucket}/", b"", {"x-amz-copy-source": "/a/b"}) == (400, b"InvalidArgument")
    assert gateway.send_request("PUT", f"/{bucket}", b"<CreateBucketConfiguration/>")[0] == 200


def test_upload_with_the_most_headers_can_be_completed(s3, bucket, expect_error):
    name = {"Bucket": bucket, "Key": "key"}
    metadata = {f"{index:x}": "1" for index in range(254)}
    with expect_error("MetadataTooLarge"):
        s3.create_multipart_upload(**name, Metadata=metadata)
    del metadata["0"]
    s3.complete_multipart_upload(**start_upload(s3, bucket, Metadata=metadata))


@pytest.mark.parametrize("is_multipart, is_large", [(False, False), (True, False), (False, True)])
def test_copy_of_unnoticed_damage_replaces_nothing(cluster, is_multipart, is_large):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/source", CONTENT)
    cluster.write_file("/bucket/destination", b"readable")
    for replica_file in cluster.wait_for_sealed_replicas("/bucket/source", DAMAGED_OFFSET):
        flip_bit(replica_file, DAMAGED_OFFSET)
    if is_large:
        cluster.run_command("truncate", "/bucket/source", "--size=6GiB")

    with Gateway(cluster) as gateway:
        target = "/bucket/destination"
        if is_multipart:
            upload = gateway.create_client().create_multipart_upload(Bucket="bucket",
                                                                     Key="destination")
            target += f"?partNumber=1&uploadId={upload['UploadId']}"
        status, _ = gateway.send_request("PUT", target, b"",
                                         {"x-amz-copy-source": "/bucket/source"})

    assert status == 500
    assert cluster.read_file("/bucket/destination") == b"readable"


def test_copy_of_a_growing_file_replaces_an_object(shared_cluster, s3, bucket):
    part, log = f"/{bucket}/part", f"/{bucket}/log"
    shared_cluster.write_file(part, generate_bytes(16 * MIB))
    shared_cluster.run_command("concat", *[part] * 32, log)
    s3.put_object(Bucket=bucket, Key="copy", Body=b"previous")

    with ThreadPoolExecutor() as executor:
        request = executor.submit(s3.copy_object, Bucket=bucket, Key="copy",
                                  CopySource=f"{bucket}/log")
        while not request.done():
            shared_cluster.run_command("append", "-", log, stdin=b"line")
            time.sleep(0.02)
        request.result()

    assert s3.head_object(Bucket=bucket, Key="copy")["ContentLength"] >= 512 * MIB


def test_copy_of_lost_data_replaces_nothing(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/backup", b"earlier")
    cluster.write_file("/bucket/live", b"lost")
    replica_files = cluster.wait_for_sealed_replicas("/bucket/live", 0)
    cluster.stop_nodes()
    for path in replica_files:
        path.unlink()
    cluster.start_nodes()
    wait_until(lambda: all(replica["state"] == "missing" for replica
                           in cluster.get_report("locate", "/bucket/live")[0]["replicas"]))

    with Gateway(cluster) as gateway:
        assert gateway.send_request("PUT", "/bucket/backup", b"", {
            "x-amz-copy-source": "/bucket/live"}) == (500, b"InternalError")
    cluster.get_error("concat", "/bucket/live", "/bucket/joined")
    assert cluster.read_file("/bucket/backup") == b"earlier"


def test_parts_on_dead_servers_are_not_called_invalid(cluster, expect_error):
    cluster.start_nodes(*SMALL_CLUSTER, settings={"liveness.dead_timeout": "3s",
                                                  "liveness.mass_silence_fraction": 1})
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        upload = start_upload(s3, "bucket")
        cluster.signal_nodes(role="chunkserver")
        wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 3)
        with expect_error("SlowDown"):
            s3.complete_multipart_upload(**upload)


def test_completion_with_other_parts_is_not_a_repetition(s3, bucket, expect_error):
    upload = start_upload(s3, bucket)
    s3.complete_multipart_upload(**upload)
    for changes in [{"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": "0" * 32}]}},
                    {"ChecksumCRC32": "AAAAAA=="}]:
        with expect_error("NoSuchUpload"):
            s3.complete_multipart_upload(**{**upload, **changes})
    s3.complete_multipart_upload(**upload)


def test_only_one_of_abort_and_completion_succeeds(gateway, s3, bucket):
    for _ in range(30):
        upload = start_upload(s3, bucket)
        target = f"/{bucket}/key?uploadId={upload['UploadId']}"
        connections = [gateway.start_request("POST", target, format_completion(upload)),
                       gateway.start_request("DELETE", target)]
        assert [read_response(connection)[0] for connection in connections] in (
            [200, 404], [404, 204])


def test_repeated_completion_does_not_fail_its_own_condition(gateway, s3, bucket):
    s3.put_object(Bucket=bucket, Key="key")
    with ThreadPoolExecutor(4) as executor:
        for index in range(20):
            upload = start_upload(s3, bucket, b"%d" % index)
            request = ("POST", f"/{bucket}/key?uploadId={upload['UploadId']}",
                       format_completion(upload),
                       {"If-Match": s3.head_object(Bucket=bucket, Key="key")["ETag"]})
            responses = [executor.submit(gateway.send_request, *request) for _ in range(4)]
            assert [response.result()[0] for response in responses] == [200] * 4


def test_rename_of_a_parent_directory_advances_last_modified(shared_cluster, s3, bucket):
    name = {"Bucket": bucket, "Key": "current/key"}
    s3.put_object(Bucket=bucket, Key="next/key", Body=b"second")
    s3.put_object(**name, Body=b"first")
    first_time = s3.head_object(**name)["LastModified"]
    # Last-Modified has a resolution of one second.
    wait_until(lambda: time.time() > first_time.timestamp() + 1.1)

    shared_cluster.run_command("mv", f"/{bucket}/current", f"/{bucket}/previous")
    shared_cluster.run_command("mv", f"/{bucket}/next", f"/{bucket}/current")

    assert s3.get_object(**name, IfModifiedSince=first_time)["Body"].read() == b"second"
    listing = s3.list_objects_v2(Bucket=bucket, Prefix="current/")
    assert listing["Contents"][0]["LastModified"].timestamp() >= first_time.timestamp() + 1


def test_replacement_by_an_older_file_advances_last_modified(shared_cluster, s3, bucket, tmp_path):
    name = {"Bucket": bucket, "Key": "key"}
    s3.put_object(**name, Body=b"first")
    (tmp_path / "old").write_bytes(b"second")
    os.utime(tmp_path / "old", (1e9, 1e9))
    earlier_time = s3.head_object(**name)["LastModified"] - datetime.timedelta(minutes=1)

    shared_cluster.run_command("put", "--overwrite", tmp_path / "old", f"/{bucket}/key")

    assert s3.get_object(**name, IfModifiedSince=earlier_time)["Body"].read() == b"second"
    assert s3.list_objects_v2(Bucket=bucket)["Contents"][0]["LastModified"] > earlier_time


@pytest.mark.parametrize("arguments", [("append",), ("write", "--offset=0")])
def test_user_metadata_ends_with_its_content(shared_cluster, s3, bucket, arguments):
    name = {"Bucket": bucket, "Key": "key"}
    s3.put_object(**name, Body=b"old", Metadata={"mtime": "1", "md5": "x"},
                  ContentType="text/plain")
    shared_cluster.run_command("attributes", f"/{bucket}/key", "--set", "other=1")
    assert s3.head_object(**name)["Metadata"] == {"mtime": "1", "md5": "x"}

    shared_cluster.run_command(*arguments, "-", f"/{bucket}/key", stdin=b"new")

    time_ns = shared_cluster.get_report("stat", f"/{bucket}/key")["modification_time_unix_ns"]
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=name)
    for key in ("key", "copy"):
        response = s3.head_object(Bucket=bucket, Key=key)
        assert response["Metadata"] == {"mtime": f"{time_ns[:-9]}.{time_ns[-9:]}"}
        assert response["ContentType"] == "text/plain"


@pytest.mark.parametrize("value", ["", "soon", "1e9", "1700000000000", "1.2.3", "1h1"])
def test_invalid_modification_time_is_only_metadata(shared_cluster, s3, bucket, value):
    start_time_ns = time.time_ns()
    s3.put_object(Bucket=bucket, Key="key", Body=b"1", Metadata={"mtime": value})
    assert s3.head_object(Bucket=bucket, Key="key")["Metadata"] == {"mtime": value}
    report = shared_cluster.get_report("stat", f"/{bucket}/key")
    assert start_time_ns <= int(report["modification_time_unix_ns"]) <= time.time_ns()


@pytest.mark.root
def test_object_has_the_modification_time_of_the_mount(s3, bucket, mount):
    s3.put_object(Bucket=bucket, Key="key", Body=b"1", Metadata={"mtime": "1000.5", "camera": "7"})
    assert (mount / "key").stat().st_mtime_ns == 1000_500_000_000
    os.utime(mount / "key", ns=(2000_000_000_001,) * 2)
    assert s3.head_object(Bucket=bucket, Key="key")["Metadata"] == {
        "mtime": "2000.000000001", "camera": "7"}


def run_beside(change, check, count):
    """Calls `check` `count` times while another thread keeps calling `change`."""
    stop_event = threading.Event()

    def repeat_change():
        while not stop_event.is_set():
            change()

    with ThreadPoolExecutor(1) as executor:
        changes = executor.submit(repeat_change)
        try:
            for _ in range(count):
                check()
        finally:
            stop_event.set()
        changes.result()


def test_listing_shows_no_directory_of_a_deleted_key(gateway, bucket):
    target = f"/{bucket}/a/b/c/d/key"

    def put_and_delete():
        assert gateway.send_request("PUT", target, b"")[0] == 200
        assert gateway.send_request("DELETE", target)[0] == 204

    def check_listing():
        status, body = gateway.send_request("GET", f"/{bucket}")
        assert status == 200 and b"/</Key>" not in body

    run_beside(put_and_delete, check_listing, 300)


def test_listing_shows_a_renamed_object_once(gateway, bucket, mount):
    for name in "abcdefgh":
        (mount / name).mkdir()
    (mount / "a" / "object").touch()

    def rename_twice():
        os.rename(mount / "a" / "object", mount / "h" / "object")
        os.rename(mount / "h" / "object", mount / "a" / "object")

    def check_listing():
        assert gateway.send_request("GET", f"/{bucket}")[1].count(b"/object</Key>") == 1

    run_beside(rename_twice, check_listing, 100)


def test_copy_continues_after_its_source_is_replaced_and_purged(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/key", b"old")
    with Gateway(cluster) as gateway:
        # The checksum makes the copy read its source. An empty put needs no chunkserver.
        with cluster.pause_nodes(role="chunkserver"):
            request = gateway.start_request("PUT", "/bucket/copy", b"", {
                "x-amz-copy-source": "/bucket/key", "x-amz-checksum-algorithm": "SHA256"})
            time.sleep(0.5)
            assert gateway.send_request("PUT", "/bucket/key", b"")[0] == 200
            cluster.run_command("trash", "purge", "/bucket")
        assert read_response(request)[0] == 200


def test_batch_delete_checks_the_bucket_once(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("mkdir", "/bucket")
    objects = "".join(f"<Object><Key>{index}</Key></Object>" for index in range(1000))
    document = f"<Delete>{objects}</Delete>".encode()
    with Gateway(cluster, "--timeout=2s") as gateway:
        start_time = time.monotonic()
        gateway.send_request("POST", "/bucket?delete=", document)
        duration = time.monotonic() - start_time
        master_pids = [node.pid for node in cluster.get_nodes(role="master")]
        connection = gateway.start_request("POST", "/bucket?delete=", document)
        time.sleep(duration / 2)
        try:
            for pid in master_pids:
                os.kill(pid, signal.SIGSTOP)
            # A timeout for each key would exceed that of the connection.
            assert read_response(connection)[0] in (200, 503)
        finally:
            cluster.signal_nodes(signal.SIGCONT, role="master")


def test_busy_keys_do_not_block_another_key(shared_cluster, gateway, add_team, tmp_path):
    connections = []
    try:
        for _ in range(3):
            team_name, _ = add_team()
            for index in range(44):
                config_file = tmp_path / f"{team_name}-{index}"
                shared_cluster.run_command("team", "key", "create", team_name,
                                           "--client-config", config_file)
                caller = copy.copy(gateway)
                caller.owner = CommandLine(config_file)
                connections.append(caller.start_request(
                    "PUT", f"/{team_name}/{index}", None, {"Content-Length": "1"}))
        for connection in connections:
            connection.send(b"x")
        assert {read_response(connection)[0] for connection in connections} == {200}
    finally:
        for connection in connections:
            connection.close()


def test_steady_download_is_not_closed_as_idle(shared_cluster, bucket):
    content = generate_bytes(16 * MIB)
    shared_cluster.write_file(f"/{bucket}/key", content)
    with Gateway(shared_cluster, "--idle-timeout=3s") as gateway:
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port)
        # A small window makes the kernel acknowledge each read.
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
        connection.sock.connect(("127.0.0.1", gateway.port))
        target = f"/{bucket}/key"
        connection.request("GET", target, headers=gateway.sign_headers("GET", target))
        response, blocks = connection.getresponse(), []
        for _ in range(50):
            blocks.append(response.read(8 * KIB))
            time.sleep(0.1)
        assert b"".join([*blocks, response.read()]) == content


def test_part_of_a_killed_gateway_does_not_hold_the_quota(shared_cluster, gateway, add_team):
    name, team = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=10MiB")
    upload_id = gateway.create_client(team).create_multipart_upload(
        Bucket=name, Key="key")["UploadId"]
    target, content = f"/{name}/key?partNumber=1&uploadId={upload_id}", bytes(8 * MIB)
    killed_gateway = Gateway(team)
    try:
        connection = killed_gateway.start_request("PUT", target, None,
                                                  {"Content-Length": str(len(content))})
        connection.send(content[:6 * MIB])
        wait_until(lambda: team.get_report("team", "list")[0]["used_bytes"] > 2 * MIB)
    finally:
        killed_gateway.process.kill()
        killed_gateway.process.wait()

    with Gateway(team) as other_gateway:
        assert other_gateway.send_request("PUT", target, content) == (503, b"SlowDown")
        wait_until(lambda: team.get_report("team", "list")[0]["used_bytes"] == 0)
        assert other_gateway.send_request("PUT", target, content)[0] == 200


def test_upload_needs_only_the_quota_of_its_object(shared_cluster, gateway, add_team, expect_error):
    name, team = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=11MiB", "--files=1")
    s3, upload = gateway.create_client(team), {"Bucket": name, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etags = {number: s3.upload_part(**upload, PartNumber=number, Body=bytes(5 * MIB))["ETag"]
             for number in (1, 2, 2, 1)}
    assert team.get_report("team", "list")[0]["used_bytes"] == 10 * MIB
    with expect_error("QuotaExceeded"):
        s3.upload_part(**upload, PartNumber=2, Body=bytes(7 * MIB))
    with expect_error("BadDigest"):
        s3.upload_part(**upload, PartNumber=2, Body=b"x", ContentMD5="A" * 22 + "==")
    # The failed attempts have left the quota with the acknowledged parts.
    with expect_error("QuotaExceeded"):
        s3.upload_part(**upload, PartNumber=3, Body=bytes(5 * MIB))

    s3.complete_multipart_upload(**upload, MultipartUpload={
        "Parts": [{"PartNumber": number, "ETag": etag} for number, etag in etags.items()]})

    [usage] = team.get_report("team", "list")
    assert (usage["used_bytes"], usage["used_files"], usage["trash_bytes"]) == (10 * MIB, 1, 0)


def test_larger_repetition_of_a_part_needs_only_the_quota_of_its_growth(shared_cluster, gateway,
                                                                        add_team, expect_error):
    name, team = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=3MiB")
    s3, upload = gateway.create_client(team), {"Bucket": name, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]

    for size in MIB, 2 * MIB + 1, 5 * MIB // 2:
        etag = s3.upload_part(**upload, PartNumber=1, Body=bytes(size))["ETag"]
        [usage] = team.get_report("team", "list")
        assert (usage["used_bytes"], usage["trash_bytes"]) == (size, 0)
    with expect_error("QuotaExceeded"):
        s3.upload_part(**upload, PartNumber=1, Body=bytes(3 * MIB + 1))

    assert [part["ETag"] for part in s3.list_parts(**upload)["Parts"]] == [etag]
    s3.complete_multipart_upload(**upload, MultipartUpload={
        "Parts": [{"PartNumber": 1, "ETag": etag}]})


def test_simultaneous_repetitions_of_a_part_do_not_exceed_the_quota(shared_cluster, gateway,
                                                                    add_team):
    name, team = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=100")
    s3, upload = gateway.create_client(team), {"Bucket": name, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    target = f"/{name}/key?partNumber=1&uploadId={upload['UploadId']}"
    with Gateway(team) as team_gateway:
        for _ in range(40):
            s3.upload_part(**upload, PartNumber=1, Body=bytes(10))
            # In some rounds, neither attempt lists the other at its start.
            connection = team_gateway.start_request("PUT", target, None, {"Content-Length": "101"})
            assert team_gateway.send_request("PUT", target, bytes(10))[0] == 200
            connection.send(bytes(101))
            assert read_response(connection)[0] in (403, 409)
            assert [part["Size"] for part in s3.list_parts(**upload)["Parts"]] == [10]


def test_overloaded_batch_deletes_leave_no_directory(cluster):
    batch_count, names = 12, [f"{index // 50}/{index % 50}" for index in range(1000)]
    cluster.start_nodes(*SMALL_CLUSTER)
    for path in ("/bucket", "/tree"):
        cluster.run_command("mkdir", path)

    def delete_batch(index):
        # Together the batches exceed the gateway's backlog, so it refuses some keys.
        keys = [f"{index}/{name}" for name in names]
        while keys:
            try:
                response = s3.delete_objects(Bucket="bucket", Delete={
                    "Quiet": True, "Objects": [{"Key": key} for key in keys]})
            except s3.exceptions.ClientError as refusal:
                assert refusal.response["Error"]["Code"] == "SlowDown"
                continue
            assert {error["Code"] for error in response.get("Errors", [])} <= {"SlowDown"}
            keys = [error["Key"] for error in response.get("Errors", [])]

    with Gateway(cluster) as gateway, ThreadPoolExecutor(batch_count) as executor:
        s3 = gateway.create_client()
        for name in names[:50]:
            s3.put_object(Bucket="tree", Key=name)
        for index in range(1, 20):
            cluster.run_command("snapshot", "/tree/0", f"/tree/{index}")
        for index in range(batch_count):
            cluster.run_command("snapshot", "/tree", f"/bucket/{index}")
        list(executor.map(delete_batch, range(batch_count)))
    assert cluster.list_names("/bucket") == []
