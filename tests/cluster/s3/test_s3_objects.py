"""Buckets, objects and listings of the S3 gateway."""

import datetime
import hashlib
import itertools
import signal
import ssl
import subprocess
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from local_cluster import MIB, generate_bytes, wait_until
from s3_gateway import Gateway, read_response


def compute_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


def list_keys(s3, bucket, operation="list_objects_v2", **options):
    """Returns the keys and common prefixes of all pages."""
    keys = []
    for page in s3.get_paginator(operation).paginate(Bucket=bucket, **options):
        page_keys = [entry["Key"] for entry in page.get("Contents", [])]
        assert page_keys == sorted(page_keys)
        keys += sorted(page_keys + [entry["Prefix"] for entry in page.get("CommonPrefixes", [])])
    return keys


def test_bucket_can_be_deleted_after_its_last_object(s3, expect_error):
    name = uuid.uuid4().hex
    for size in [0, MIB]:
        with expect_error("NoSuchBucket"):
            s3.put_object(Bucket=name, Key="a/b/c", Body=bytes(size))
    s3.create_bucket(Bucket=name)
    s3.head_bucket(Bucket=name)
    assert name in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]
    s3.put_object(Bucket=name, Key="a/b/c")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=name)

    s3.delete_object(Bucket=name, Key="a/b/c")

    assert list_keys(s3, name, Delimiter="/") == []
    s3.delete_bucket(Bucket=name)
    for operation in [s3.list_objects_v2, s3.delete_bucket]:
        with expect_error("NoSuchBucket"):
            operation(Bucket=name)


@pytest.mark.parametrize("size", [0, 1, MIB, 7 * MIB + 3])
def test_object_is_the_file_and_keeps_its_metadata(shared_cluster, s3, bucket, size):
    content, key = generate_bytes(size), "dir/é +%&<?#~.bin"

    response = s3.put_object(Bucket=bucket, Key=key, Body=content, ContentType="video/mp4",
                             Metadata={"title": "a  b"}, ChecksumAlgorithm="SHA256")

    assert response["ETag"] == compute_etag(content)
    assert shared_cluster.read_file(f"/{bucket}/{key}") == content
    response = s3.get_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
    assert response["Body"].read() == content and "ChecksumSHA256" in response
    for headers in [response, s3.head_object(Bucket=bucket, Key=key)]:
        assert ([headers[name] for name in ["ETag", "ContentLength", "ContentType", "Metadata"]]
                == [compute_etag(content), size, "video/mp4", {"title": "a  b"}])


def test_user_metadata_keeps_a_tab(s3, bucket):
    s3.put_object(Bucket=bucket, Key="key", Metadata={"title": "a\tb"})

    assert s3.head_object(Bucket=bucket, Key="key")["Metadata"] == {"title": "a\tb"}


@pytest.mark.parametrize("command", [("append",), ("write", "--offset=0")])
def test_etag_changes_with_a_write_through_another_interface(shared_cluster, s3, bucket, command):
    etags = [s3.put_object(Bucket=bucket, Key="key", Body=b"abc")["ETag"]]
    for _ in range(2):
        shared_cluster.run_command(*command, "-", f"/{bucket}/key", stdin=b"x")
        etags.append(s3.head_object(Bucket=bucket, Key="key")["ETag"])
        assert etags[-1].endswith('-1"')
        assert s3.list_objects(Bucket=bucket)["Contents"][0]["ETag"] == etags[-1]
    assert len(set(etags)) == 3


def test_ranges(gateway, s3, bucket):
    s3.put_object(Bucket=bucket, Key="key", Body=b"0123456789")
    for headers, expected_response in [
            ({"Range": "bytes=2-4"}, (206, b"234")), ({"Range": "bytes=7-"}, (206, b"789")),
            ({"Range": "bytes=8-99"}, (206, b"89")), ({"Range": "bytes=-2"}, (206, b"89")),
            ({"Range": "bytes=-99"}, (206, b"0123456789")),
            ({"Range": "bytes=4-2"}, (200, b"0123456789")),
            ({"Range": "bytes=0-2", "If-Range": '"other"'}, (200, b"0123456789")),
            ({"Range": "bytes=10-"}, (416, b"InvalidRange")),
            ({"Range": "bytes=-0"}, (416, b"InvalidRange")),
            ({"Range": "bytes=0-1,3-4"}, (501, b"NotImplemented"))]:
        assert gateway.send_request("GET", f"/{bucket}/key", headers=headers) == expected_response


def test_conditional_reads(s3, bucket, expect_error):
    name = {"Bucket": bucket, "Key": "key"}
    etag = s3.put_object(**name, Body=b"content")["ETag"]
    time = s3.head_object(**name)["LastModified"]
    earlier_time = time - datetime.timedelta(seconds=1)
    for condition in [{"IfMatch": etag, "IfUnmodifiedSince": earlier_time},
                      {"IfNoneMatch": '"other"'}, {"IfModifiedSince": earlier_time},
                      {"IfUnmodifiedSince": time}]:
        assert s3.get_object(**name, **condition)["Body"].read() == b"content"
    for condition, code in [({"IfMatch": '"other"'}, "PreconditionFailed"),
                            ({"IfUnmodifiedSince": earlier_time}, "PreconditionFailed"),
                            ({"IfNoneMatch": etag}, "304"), ({"IfModifiedSince": time}, "304")]:
        with expect_error(code):
            s3.get_object(**name, **condition)


def test_conditional_writes(gateway, bucket):
    for body, headers, expected_status in [
            (b"0", {"If-Match": "*"}, 404), (b"1", {"If-None-Match": "*"}, 200),
            (b"2", {"If-None-Match": "*"}, 412), (b"3", {"If-Match": compute_etag(b"1")}, 200),
            (b"4", {"If-Match": compute_etag(b"1")}, 412)]:
        assert gateway.send_request("PUT", f"/{bucket}/key", body, headers)[0] == expected_status
    assert gateway.send_request("GET", f"/{bucket}/key") == (200, b"3")


def test_copy_shares_the_chunks_of_its_source(shared_cluster, s3, bucket, expect_error):
    content, source = generate_bytes(3 * MIB), {"Bucket": bucket, "Key": "a b"}
    s3.put_object(**source, Body=content, Metadata={"name": "old"})

    s3.copy_object(Bucket=bucket, Key="copy", CopySource=source)
    s3.copy_object(**source, CopySource=source, MetadataDirective="REPLACE", Metadata={"n": "new"})

    assert s3.head_object(**source)["Metadata"] == {"n": "new"}
    copy = s3.get_object(Bucket=bucket, Key="copy")
    assert (copy["ETag"], copy["Metadata"]) == (compute_etag(content), {"name": "old"})
    assert copy["Body"].read() == content
    source_chunk_ids, copy_chunk_ids = (
        [extent["chunk_id"] for extent in shared_cluster.get_report("locate", f"/{bucket}/{key}")]
        for key in ["a b", "copy"])
    assert source_chunk_ids == copy_chunk_ids
    with expect_error("PreconditionFailed"):
        s3.copy_object(Bucket=bucket, Key="copy", CopySource=source, CopySourceIfMatch='"other"')


def test_key_that_ends_in_a_slash_is_a_directory(shared_cluster, s3, bucket, expect_error):
    for key in ["marked/", "marked/file", "implicit/file"]:
        s3.put_object(Bucket=bucket, Key=key)
    shared_cluster.run_command("mkdir", f"/{bucket}/empty")
    assert list_keys(s3, bucket) == ["empty/", "implicit/file", "marked/", "marked/file"]
    assert s3.get_object(Bucket=bucket, Key="marked/")["Body"].read() == b""
    for key in ["implicit/", "marked", "marked/file/", "marked/file/below"]:
        with expect_error("NoSuchKey"):
            s3.get_object(Bucket=bucket, Key=key)
    for key in ["marked", "marked/file/", "marked/file/below"]:
        with expect_error("KeyConflict"):
            s3.put_object(Bucket=bucket, Key=key)

    keys = ["empty/", "implicit/file", "marked/file", "missing", "../x"]
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})

    assert [entry["Key"] for entry in response["Deleted"]] == keys[:-1]
    assert [entry["Code"] for entry in response["Errors"]] == ["InvalidArgument"]
    assert list_keys(s3, bucket) == ["marked/"]


@pytest.mark.parametrize("operation, marker_name",
                         [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")])
def test_listing_matches_a_sorted_set_of_keys(s3, bucket, operation, marker_name):
    keys = sorted(["a b", "a-b", "a.b/c", "a/", "a/b-c/d", "a/b/c", "a/b/d", "a/b0", "a0", "b/+%",
                   "b/c/d/", "é/\x01", "\U0001f600"])
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key)

    for prefix, delimiter, marker, page_size in itertools.product(
            ["", "a", "a/", "a/b", "a//", "a0/", "c/"], ["", "/", "-"], ["", "a/b", "a/b/c", "b"],
            [1, 1000]):
        groups = {prefix + "".join(key[len(prefix):].partition(delimiter or "\0")[:2])
                  for key in keys if key.startswith(prefix)}
        options = {"Prefix": prefix, "Delimiter": delimiter, marker_name: marker}
        options["PaginationConfig"] = {"PageSize": page_size}
        assert (list_keys(s3, bucket, operation, **options)
                == sorted(group for group in groups if group > marker)), options


def test_virtual_host_addressing(gateway, bucket):
    headers = {"Host": f"{bucket}.localhost:{gateway.port}"}
    assert gateway.send_request("PUT", "/dir/key", b"content", headers)[0] == 200
    assert gateway.send_request("GET", f"/{bucket}/dir/key") == (200, b"content")


def create_certificate(directory):
    certificate, private_key = str(directory / "certificate.pem"), directory / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey=rsa:2048", "-nodes", "-subj=/CN=test",
                    "-addext=subjectAltName=IP:127.0.0.1", "-keyout", private_key, "-out",
                    certificate], check=True)
    return certificate, private_key


def test_https_with_checksum_trailer_and_presigned_url(shared_cluster, bucket, tmp_path):
    certificate, private_key = create_certificate(tmp_path)
    content, name = generate_bytes(9 * MIB), {"Bucket": bucket, "Key": "a b"}
    with Gateway(shared_cluster, "--tls-certificate", certificate, "--tls-key",
                 private_key) as gateway:
        s3 = gateway.create_client(verify=certificate)
        s3.put_object(**name, Body=content, ChecksumAlgorithm="CRC32C")
        url = s3.generate_presigned_url("get_object", {**name, "ResponseContentType": "a/b"})

        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate)))
        with opener.open(url) as response:
            assert response.read() == content
            assert response.headers["Content-Type"] == "a/b"
            assert "Content-Encoding" not in response.headers


def test_conditional_write_fails_after_an_append_during_its_upload(shared_cluster, gateway, bucket):
    path = f"/{bucket}/key"
    gateway.send_request("PUT", path, b"old")
    headers = {"If-Match": compute_etag(b"old"), "Content-Length": "3", "Expect": "100-continue"}
    connection = gateway.start_request("PUT", path, None, headers)
    # The gateway evaluates the condition before it asks for the body.
    assert b"100 Continue" in connection.sock.recv(100)

    shared_cluster.run_command("append", "-", path, stdin=b" appended")
    connection.send(b"new")

    assert read_response(connection) == (412, b"PreconditionFailed")
    assert shared_cluster.read_file(path) == b"old appended"


def test_listing_without_url_encoding_preserves_a_carriage_return(gateway, s3, bucket):
    s3.put_object(Bucket=bucket, Key="Icon\r")
    _, body = gateway.send_request("GET", f"/{bucket}?list-type=2")
    assert ElementTree.fromstring(body).findtext("{*}Contents/{*}Key") == "Icon\r"


@pytest.mark.parametrize(("key_markup", "expected_keys"), [
    ("a<![CDATA[b]]>", ["a", "a b"]), ("a<!-- comment -->b", ["a", "a b"]),
    ("<![CDATA[a]]> <![CDATA[b]]>", ["a", "ab"]), ("a&#0;b", ["a", "a b", "ab"]),
    ("a&#x00;b", ["a", "a b", "ab"]), ("a\0b", ["a", "a b", "ab"]), ("a<b/>", ["a", "a b", "ab"])])
def test_batch_delete_never_deletes_a_prefix_of_the_key(gateway, s3, bucket, key_markup,
                                                        expected_keys):
    for key in ["a", "a b", "ab"]:
        s3.put_object(Bucket=bucket, Key=key)
    body = f"<Delete> <Object>\n <Key>{key_markup}</Key> </Object> </Delete>".encode()
    gateway.send_request("POST", f"/{bucket}?delete", body)
    assert list_keys(s3, bucket) == expected_keys


def test_concurrent_requests_get_their_own_objects(cluster, tmp_path):
    """Concurrent requests move to the gateway's event loops, and use several clients."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    certificate, private_key = create_certificate(tmp_path)
    contents = [generate_bytes(size, index)
                for index, size in enumerate([0, 1, 4096, 65536, 65537, 5 * MIB] * 3)]
    names = [{"Bucket": "bucket", "Key": f"{index % 2}/{index}"} for index in range(len(contents))]

    def run_concurrently(function):
        cluster.signal_nodes(signal.SIGSTOP, role="master")
        with ThreadPoolExecutor(len(names)) as executor:
            results = executor.map(function, names, contents)
            time.sleep(0.3)
            cluster.signal_nodes(signal.SIGCONT, role="master")
            return list(results)

    with Gateway(cluster, "--tls-certificate", certificate, "--tls-key", private_key) as gateway:
        s3 = gateway.create_client(verify=certificate)
        run_concurrently(lambda name, content: s3.put_object(**name, Body=content))
        assert all(run_concurrently(
            lambda name, content: s3.head_object(**name)["ETag"] == compute_etag(content)))
        assert all(run_concurrently(
            lambda name, content: s3.get_object(**name)["Body"].read() == content))


def test_deletion_keeps_unrelated_directories(shared_cluster, s3, bucket):
    shared_cluster.run_command("mkdir", "-p", f"/{bucket}/project/inbox")
    shared_cluster.run_command("attributes", f"/{bucket}/project", "--set", "owner=video")

    for key in "project/inbox/missing", "project/inbox/missing/", "project/inbox":
        s3.delete_object(Bucket=bucket, Key=key)
    assert shared_cluster.list_names(f"/{bucket}/project") == ["inbox"]

    s3.delete_object(Bucket=bucket, Key="project/inbox/")
    assert b"video" in shared_cluster.run_command("attributes", f"/{bucket}/project")


def test_directory_put_survives_the_deletion_of_its_last_object(gateway, bucket):
    with ThreadPoolExecutor() as executor:
        for index in range(60):
            target = f"/{bucket}/{index}/"
            gateway.send_request("PUT", target + "key", b"")

            deletion = executor.submit(gateway.send_request, "DELETE", target + "key")
            assert gateway.send_request("PUT", target, b"")[0] == 200

            assert deletion.result()[0] == 204
            assert gateway.send_request("HEAD", target)[0] == 200


def test_every_object_has_the_null_version(s3, bucket):
    for key in "a", "b/1":
        s3.put_object(Bucket=bucket, Key=key, Body=b"content")
    source = {"Bucket": bucket, "Key": "a", "VersionId": "null"}
    s3.copy_object(Bucket=bucket, Key="c d", CopySource=source)
    assert s3.get_object(**source)["Body"].read() == b"content"

    pages = s3.get_paginator("list_object_versions").paginate(
        Bucket=bucket, PaginationConfig={"PageSize": 1})
    versions = list(pages.search("Versions[].{Key: Key, VersionId: VersionId}"))

    assert versions == [{"Key": key, "VersionId": "null"} for key in ["a", "b/1", "c d"]]
    s3.delete_object(**source)
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": versions[1:]})
    assert response["Deleted"] == versions[1:]
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_sigterm_lets_a_download_finish(shared_cluster, bucket):
    content = generate_bytes(24 * MIB)
    shared_cluster.write_file(f"/{bucket}/key", content)

    def read_after_signal():
        wait_until(lambda: "stopping" in gateway.read_log())
        return response.read()

    with ThreadPoolExecutor() as executor, Gateway(shared_cluster) as gateway:
        response = gateway.start_request("GET", f"/{bucket}/key").getresponse()
        body = executor.submit(read_after_signal)

    assert body.result() == content


@pytest.mark.parametrize("size", [1, 20 * MIB])
def test_conditional_put_onto_a_directory_is_a_key_conflict(gateway, bucket, size):
    assert gateway.send_request("PUT", f"/{bucket}/a/b", b"1")[0] == 200
    for key, expected in ("a", (409, b"KeyConflict")), ("a/b", (412, b"PreconditionFailed")):
        assert gateway.send_request("PUT", f"/{bucket}/{key}", bytes(size),
                                    {"If-None-Match": "*"}) == expected


def test_listing_enters_a_prefix_above_the_key_limit(shared_cluster, s3, bucket):
    prefix = ("x" * 250 + "/") * 5
    shared_cluster.run_command("mkdir", "-p", f"/{bucket}/{prefix}")
    shared_cluster.write_file(f"/{bucket}/{prefix}file", b"content")

    assert (s3.list_objects_v2(Bucket=bucket)["Contents"]
            == s3.list_objects_v2(Bucket=bucket, Prefix=prefix).get("Contents"))


@pytest.mark.parametrize(("source", "expected_content"),
                         [("a+b", b"a b"), ("a%20b", b"a b"), ("a%2Bb", b"a+b")])
def test_plus_sign_in_a_copy_source_is_a_space(gateway, s3, bucket, source, expected_content):
    for key in ["a b", "a+b"]:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())

    gateway.send_request("PUT", f"/{bucket}/copy",
                         headers={"x-amz-copy-source": f"{bucket}/{source}"})

    assert gateway.send_request("GET", f"/{bucket}/copy") == (200, expected_content)
