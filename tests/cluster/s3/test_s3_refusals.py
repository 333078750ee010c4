"""What the S3 gateway refuses, and its limits."""

import base64
import hashlib
import http.client
import itertools
import socket
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import GIB, MIB, generate_bytes, wait_until
from s3_gateway import Gateway, read_response

CONTENT = generate_bytes(3 * MIB)
CRC32 = base64.b64encode(zlib.crc32(CONTENT).to_bytes(4, "big"))
CHUNKED_HEADERS = {"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
                   "Content-Encoding": "aws-chunked", "x-amz-trailer": "x-amz-checksum-crc32",
                   "x-amz-decoded-content-length": str(len(CONTENT))}


def encode_chunks(content, trailer=b"x-amz-checksum-crc32:" + CRC32):
    return b"%x\r\n%s\r\n0\r\n%s\r\n\r\n" % (len(content), content, trailer)


def test_unauthenticated_requests(gateway, bucket, expect_error):
    with expect_error("SignatureDoesNotMatch"):
        gateway.create_client(aws_secret_access_key="wrong").list_buckets()
    with expect_error("InvalidAccessKeyId"):
        gateway.create_client(aws_access_key_id="UNKNOWN").list_buckets()
    target = f"/{bucket}/key"
    signed_headers = gateway.sign_headers("PUT", target)
    for headers, expected_response in [
            ({}, (403, b"AccessDenied")),
            ({"Authorization": "AWS key:signature"}, (400, b"InvalidRequest")),
            ({**signed_headers, "x-amz-meta-unsigned": "1"}, (403, b"AccessDenied")),
            ({**signed_headers, "X-Amz-Date": "20200101T000000Z"}, (403, b"RequestTimeTooSkewed")),
            (gateway.sign_headers("PUT", target + "2"), (403, b"SignatureDoesNotMatch")),
            (signed_headers, (200, b""))]:
        assert gateway.send_request("PUT", target, b"", headers, False) == expected_response


def test_presigned_url_is_limited_to_its_request_and_lifetime(gateway, s3, bucket):
    def send_presigned_request(method, lifetime_seconds, delay_seconds=0, headers=None):
        url = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "key"},
                                        lifetime_seconds)
        time.sleep(delay_seconds)
        return gateway.send_request(method, url.removeprefix(gateway.url), b"", headers, False)

    for headers in [{}, {"Authorization": "AWS4-HMAC-SHA256",
                         "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}]:
        assert send_presigned_request("PUT", 1, 1.1, headers) == (403, b"AccessDenied")
    assert send_presigned_request("DELETE", 60) == (403, b"SignatureDoesNotMatch")
    assert send_presigned_request("PUT", 60) == (200, b"")


def test_grants_quotas_and_revocation_apply(shared_cluster, gateway, add_team, expect_error):
    (name, team), (other_name, other_team) = add_team(), add_team()
    s3, other_s3 = gateway.create_client(team), gateway.create_client(other_team)
    assert [entry["Name"] for entry in s3.list_buckets()["Buckets"]] == [name]
    s3.create_bucket(Bucket=name)
    s3.put_object(Bucket=name, Key="key", Body=b"content")
    with expect_error("AccessDenied"):
        s3.create_bucket(Bucket="new-bucket")
    with expect_error("AccessDenied"):
        other_s3.copy_object(Bucket=other_name, Key="copy", CopySource=f"{name}/key")

    team.run_command("team", "grant", name, other_name, "read")
    assert other_s3.get_object(Bucket=name, Key="key")["Body"].read() == b"content"
    with expect_error("AccessDenied"):
        other_s3.delete_object(Bucket=name, Key="key")

    shared_cluster.run_command("team", "quota", name, "--bytes=1MiB")
    with expect_error("QuotaExceeded"):
        s3.put_object(Bucket=name, Key="large", Body=CONTENT)

    with Gateway(team) as team_gateway:
        team_gateway.create_client().head_object(Bucket=name, Key="key")
        with expect_error("InvalidAccessKeyId"):
            team_gateway.create_client(other_team).list_buckets()

    [key_id] = team.get_report("team", "list")[0]["key_ids"]
    shared_cluster.run_command("team", "key", "revoke", name, "--id", key_id)
    with expect_error("InvalidAccessKeyId"):
        s3.list_objects_v2(Bucket=name)


def test_body_is_verified_before_the_object_appears(gateway, bucket):
    target, other_content = f"/{bucket}/key", CONTENT[::-1]
    for body, headers, expected_code in [
            (CONTENT, {"Content-MD5": base64.b64encode(bytes(16)).decode()}, b"BadDigest"),
            (CONTENT, {"Content-MD5": "short"}, b"InvalidDigest"),
            (other_content, {"x-amz-checksum-crc32": CRC32.decode()}, b"BadDigest"),
            (other_content, {"x-amz-content-sha256": hashlib.sha256(CONTENT).hexdigest()},
             b"XAmzContentSHA256Mismatch"),
            (encode_chunks(other_content), CHUNKED_HEADERS, b"BadDigest"),
            (encode_chunks(CONTENT, trailer=b""), CHUNKED_HEADERS, b"BadDigest"),
            (encode_chunks(CONTENT + b"!"), CHUNKED_HEADERS, b"IncompleteBody"),
            (encode_chunks(CONTENT)[:MIB], CHUNKED_HEADERS, b"IncompleteBody")]:
        assert gateway.send_request("PUT", target, body, headers) == (400, expected_code)
    connection = gateway.start_request("PUT", target, CONTENT, {"Content-Length": str(GIB)})
    connection.sock.shutdown(socket.SHUT_WR)
    assert read_response(connection) == (400, b"IncompleteBody")
    assert gateway.send_request("GET", target) == (404, b"NoSuchKey")

    assert gateway.send_request("PUT", target, encode_chunks(CONTENT), CHUNKED_HEADERS)[0] == 200
    assert gateway.send_request("GET", target) == (200, CONTENT)


def test_put_with_ambiguous_content_changes_nothing(gateway, s3, bucket):
    s3.put_object(Bucket=bucket, Key="key", Body=b"0123456789")
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="key")["UploadId"]
    for target in f"/{bucket}/key", f"/{bucket}/key?partNumber=1&uploadId={upload_id}":
        for headers in [{"Content-Range": "bytes 5-9/10"}, {"x-amz-copy-source-if-match": "*"},
                        {"x-amz-decoded-content-length": "3"}]:
            assert gateway.send_request("PUT", target, b"56789", headers)[0] == 400, headers
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port)
        connection.putrequest("PUT", target, skip_host=True)
        for header in gateway.sign_headers("PUT", target).items():
            connection.putheader(*header)
        connection.endheaders()
        assert read_response(connection) == (411, b"MissingContentLength")
    headers = {"x-amz-copy-source": f"/{bucket}/key", "x-amz-copy-source-range": "bytes=0-1"}
    assert gateway.send_request("PUT", f"/{bucket}/copy", b"", headers) == (400, b"InvalidArgument")

    assert gateway.send_request("GET", f"/{bucket}/key") == (200, b"0123456789")
    assert "Parts" not in s3.list_parts(Bucket=bucket, Key="key", UploadId=upload_id)


def test_only_a_new_bucket_needs_a_dns_name(shared_cluster, gateway, bucket):
    for name in "ab", "a" * 64, "Upper", "a_b", "-ab", "ab.", "a..b", "192.168.5.4":
        assert gateway.send_request("PUT", f"/{name}") == (400, b"InvalidBucketName"), name
    shared_cluster.run_command("mkdir", f"/{bucket}_A")
    assert gateway.send_request("PUT", f"/{bucket}_A")[0] == 200


def test_key_that_is_not_a_path(shared_cluster, gateway, bucket):
    for key, expected_code in [
            *((key, b"InvalidArgument") for key in
              ["../x", "%2e%2e%2fx", "a/./b", "a//b", "/a", "a%00b", "%ff", "a/.."]),
            ("x" * 256, b"KeyTooLongError"), (("x" * 200 + "/") * 6, b"KeyTooLongError")]:
        assert gateway.send_request("PUT", f"/{bucket}/{key}", b"") == (400, expected_code), key
        headers = {"x-amz-copy-source": f"/{bucket}/{key}"}
        assert gateway.send_request("PUT", f"/{bucket}/a", b"", headers) == (400, expected_code)
    assert gateway.send_request("GET", "/../x") == (400, b"InvalidBucketName")
    assert shared_cluster.list_names(f"/{bucket}") == []


def test_unsupported_features(shared_cluster, gateway, bucket):
    for method, suffix, headers in [
            ("PUT", "?versioning", {}), ("GET", "?lifecycle", {}), ("DELETE", "?policy", {}),
            ("PUT", "/key?acl", {}), ("PUT", "/key?tagging", {}), ("PUT", "/key?partNumber=1", {}),
            ("DELETE", "/key?versionId=1", {}), ("DELETE", "/key", {"If-Match": '"etag"'}),
            ("POST", "/key?restore", {}), ("PUT", "/key", {"x-amz-acl": "public-read"}),
            ("PUT", "/key", {"x-amz-server-side-encryption": "AES256"}),
            ("PUT", "/key", {"x-amz-object-lock-mode": "COMPLIANCE"})]:
        assert (gateway.send_request(method, f"/{bucket}{suffix}", b"", headers)
                == (501, b"NotImplemented")), (suffix, headers)
    assert shared_cluster.list_names(f"/{bucket}") == []


def test_read_that_fails_midway_is_shorter_than_its_content_length(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/key", CONTENT)
    damaged_offset = 2 * MIB + 100
    for replica_file in cluster.wait_for_sealed_replicas("/bucket/key", damaged_offset):
        with open(replica_file, "r+b") as file:
            file.seek(file.read().index(CONTENT[damaged_offset:damaged_offset + 32]))
            file.write(bytes(32))

    with Gateway(cluster) as gateway:
        with pytest.raises(http.client.IncompleteRead) as error:
            gateway.send_request("GET", "/bucket/key")
        assert CONTENT[:damaged_offset].startswith(error.value.partial)
        assert (gateway.send_request("GET", "/bucket/key", None, {"Range": f"bytes={2 * MIB}-"})
                == (500, b"InternalError"))


def test_unavailable_cluster_is_slow_down(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.stop_nodes()
    with Gateway(cluster, "--timeout=1s") as gateway:
        assert gateway.send_request("PUT", "/bucket/key", b"content") == (503, b"SlowDown")


def test_idle_and_stalled_connections_time_out(shared_cluster, bucket):
    with Gateway(shared_cluster, "--idle-timeout=500ms") as gateway:
        with socket.create_connection(("127.0.0.1", gateway.port), timeout=30) as idle_socket:
            assert idle_socket.recv(1) == b""
        assert (gateway.send_request("PUT", f"/{bucket}/key", b"a", {"Content-Length": "2"})
                == (400, b"RequestTimeout"))


@pytest.mark.parametrize("option", ["--max-connections=2", "--memory-limit=512MiB"])
def test_overload_is_slow_down(shared_cluster, bucket, option):
    headers = {"Content-Length": str(GIB), "Expect": "100-continue"}
    with Gateway(shared_cluster, option) as gateway:
        connections = []
        for _ in range(100):
            connections.append(gateway.start_request("PUT", f"/{bucket}/key", None, headers))
            if connections[-1].sock.recv(12, socket.MSG_PEEK) != b"HTTP/1.1 100":
                break
        assert len(connections) > 1 and read_response(connections[-1]) == (503, b"SlowDown")

        for connection in connections:
            connection.close()
        wait_until(lambda: gateway.send_request("PUT", f"/{bucket}/key", CONTENT)[0] == 200)


@pytest.mark.timed
def test_memory_does_not_grow_with_object_size(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    block, block_count = generate_bytes(MIB), 768
    with Gateway(cluster, "--memory-limit=512MiB") as gateway:
        body = itertools.repeat(block, block_count)
        assert gateway.send_request("PUT", "/bucket/key", body)[0] == 200

        def count_correct_blocks(_):
            response = gateway.start_request("GET", "/bucket/key").getresponse()
            return sum(response.read(MIB) == block for _ in range(block_count))

        with ThreadPoolExecutor() as executor:
            assert list(executor.map(count_correct_blocks, range(4))) == [block_count] * 4
        assert gateway.get_peak_memory_bytes() < 512 * MIB


def test_gateway_refuses_to_serve_other_hosts_without_tls(shared_cluster):
    assert "--allow-http" in shared_cluster.get_error("s3", "--listen=0.0.0.0:0")
