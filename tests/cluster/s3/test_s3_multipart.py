"""Multipart uploads through the S3 gateway."""

import base64
import hashlib
import socket
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, generate_bytes
from s3_gateway import Gateway, read_response

CONTENTS = [generate_bytes(5 * MIB, 1), generate_bytes(5 * MIB + 1, 2), b"last"]


def create_upload(s3, bucket, key="dir/key", **options):
    """Returns the arguments that name the new upload."""
    response = s3.create_multipart_upload(Bucket=bucket, Key=key, **options)
    return {"Bucket": bucket, "Key": key, "UploadId": response["UploadId"]}


def upload_parts(s3, upload, contents):
    return [{"PartNumber": number,
             "ETag": s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]}
            for number, content in enumerate(contents, 1)]


def encode_crc32(content):
    return base64.b64encode(zlib.crc32(content).to_bytes(4, "big")).decode()


def test_upload_continues_on_another_gateway(shared_cluster, s3, bucket, expect_error):
    with Gateway(shared_cluster) as other_gateway:
        other_s3 = other_gateway.create_client()
        upload = create_upload(other_s3, bucket, Metadata={"name": "value"})
        upload_parts(other_s3, upload, [b"replaced", b"replaced", b"replaced", b"unused"])
    parts = upload_parts(s3, upload, CONTENTS)
    with expect_error("BadDigest"):
        s3.upload_part(**upload, PartNumber=1, Body=b"bad", ContentMD5="A" * 22 + "==")
    pages = s3.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 3})
    assert list(pages.search("Parts[].Size")) == [*map(len, CONTENTS), len("unused")]
    assert shared_cluster.list_names(f"/{bucket}") == []

    etags = [s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["ETag"]
             for _ in range(2)]

    digests = b"".join(hashlib.md5(content).digest() for content in CONTENTS)
    response = s3.get_object(Bucket=bucket, Key=upload["Key"])
    assert [*etags, response["ETag"]] == [f'"{hashlib.md5(digests).hexdigest()}-3"'] * 3
    assert response["Body"].read() == b"".join(CONTENTS)
    assert response["Metadata"] == {"name": "value"}
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


def test_invalid_completion_publishes_nothing(s3, bucket, expect_error):
    upload = create_upload(s3, bucket)
    first, second = upload_parts(s3, upload, [b"small", b"last"])
    for parts, code in [([first, second], "EntityTooSmall"), ([second, first], "InvalidPartOrder"),
                        ([{**first, "ETag": second["ETag"]}], "InvalidPart"),
                        ([{**first, "PartNumber": 3}], "InvalidPart"), ([], "MalformedXML")]:
        with expect_error(code):
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    s3.abort_multipart_upload(**upload)

    with expect_error("NoSuchUpload"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [first]})
    with expect_error("NoSuchUpload"):
        upload_parts(s3, upload, [b"late"])
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


@pytest.mark.parametrize("options", [{}, {"ChecksumAlgorithm": "CRC32"}])
def test_part_copy_shares_the_chunks_of_its_source(shared_cluster, s3, bucket, options):
    content = b"".join(CONTENTS)
    s3.put_object(Bucket=bucket, Key="source", Body=content)
    upload = create_upload(s3, bucket, **options)
    parts = [{"PartNumber": number,
              "ETag": s3.upload_part_copy(**upload, PartNumber=number, **copy_range,
                                          CopySource=f"{bucket}/source")["CopyPartResult"]["ETag"]}
             for number, copy_range in [(1, {}), (7, {"CopySourceRange": "bytes=3-99"})]]

    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    assert parts[0]["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
    assert shared_cluster.read_file(f"/{bucket}/dir/key") == content + content[3:100]
    layouts = [shared_cluster.get_report("locate", f"/{bucket}/{key}")
               for key in ["source", "dir/key"]]
    assert len({frozenset(extent["chunk_id"] for extent in layout) for layout in layouts}) == 1


def test_composite_checksum(gateway, s3, bucket):
    upload = create_upload(s3, bucket, ChecksumAlgorithm="CRC32")
    parts = upload_parts(s3, upload, CONTENTS)

    response = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    digests = b"".join(base64.b64decode(encode_crc32(content)) for content in CONTENTS)
    assert response["ChecksumCRC32"] == encode_crc32(digests) + "-3"
    _, attributes = gateway.send_request("GET", f"/{bucket}/dir/key?attributes",
                                         headers={"x-amz-object-attributes": "Checksum"})
    assert f"<ChecksumCRC32>{encode_crc32(digests)}</".encode() in attributes
    assert b"<ChecksumType>COMPOSITE</" in attributes


def test_full_object_checksum_is_verified(gateway, s3, bucket, expect_error):
    _, body = gateway.send_request("POST", f"/{bucket}/key?uploads", headers={
        "x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": "FULL_OBJECT"})
    [listed_upload] = s3.list_multipart_uploads(Bucket=bucket)["Uploads"]
    assert listed_upload["UploadId"].encode() in body
    upload = {"Bucket": bucket, "Key": "key", "UploadId": listed_upload["UploadId"]}
    upload["MultipartUpload"] = {"Parts": upload_parts(s3, upload, CONTENTS)}

    with expect_error("BadDigest"):
        s3.complete_multipart_upload(**upload, ChecksumCRC32=encode_crc32(b"other"))
    s3.complete_multipart_upload(**upload, ChecksumCRC32=encode_crc32(b"".join(CONTENTS)))


def test_uploads_are_listed_in_order(s3, bucket):
    upload_ids = [create_upload(s3, bucket, key)["UploadId"]
                  for key in ["a", "a", "a b", "b/1", "b/2", "c"]]
    paginator = s3.get_paginator("list_multipart_uploads")

    def search_pages(expression, **options):
        pages = paginator.paginate(Bucket=bucket, **options, PaginationConfig={"PageSize": 1})
        return list(filter(None, pages.search(expression)))

    assert search_pages("Uploads[].UploadId") == upload_ids
    assert search_pages("Uploads[].Key", Prefix="b/") == ["b/1", "b/2"]
    assert (search_pages("Uploads[].Key || CommonPrefixes[].Prefix", Delimiter="/")
            == ["a", "a", "a b", "b/", "c"])


def start_part(gateway, upload, size):
    """Returns a connection on which the gateway waits for the body of part 1."""
    connection = gateway.start_request(
        "PUT", "/{Bucket}/{Key}?partNumber=1&uploadId={UploadId}".format(**upload), None,
        {"Content-Length": str(size), "Expect": "100-continue"})
    assert connection.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 100"
    return connection


def test_repeated_part_is_charged_once(gateway, add_team):
    name, team = add_team()
    s3 = gateway.create_client(team)
    upload = create_upload(s3, name)

    for _ in range(3):
        upload_parts(s3, upload, [generate_bytes(MIB)])

    assert team.get_report("team", "list")[0]["used_bytes"] == MIB


def test_slow_attempt_does_not_replace_an_acknowledged_part(gateway, s3, bucket):
    upload = create_upload(s3, bucket)
    connection = start_part(gateway, upload, 3)
    parts = upload_parts(s3, upload, [b"new"])

    connection.send(b"old")

    assert read_response(connection) == (409, b"OperationAborted")
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert gateway.send_request("GET", f"/{bucket}/dir/key") == (200, b"new")


def test_concurrent_attempts_and_completions_agree(gateway, s3, bucket):
    upload = create_upload(s3, bucket)
    target = "/{Bucket}/{Key}?partNumber=1&uploadId={UploadId}".format(**upload)
    parts = {"Parts": [{"PartNumber": 1, "ETag": hashlib.md5(b"part").hexdigest()}]}

    with ThreadPoolExecutor(8) as executor:
        results = set(executor.map(lambda _: gateway.send_request("PUT", target, b"part"),
                                   range(8)))
        etags = set(executor.map(
            lambda _: s3.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"],
            range(8)))

    assert results - {(409, b"OperationAborted")} == {(200, b"")}
    assert etags == {s3.head_object(Bucket=bucket, Key="dir/key")["ETag"]}


def test_parts_of_an_object_are_read_by_number(shared_cluster, s3, bucket, expect_error):
    upload = create_upload(s3, bucket)
    parts = upload_parts(s3, upload, CONTENTS)
    etag = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["ETag"]
    name = {"Bucket": bucket, "Key": "copy"}
    s3.copy_object(**name, CopySource=f"{bucket}/dir/key")

    for number, content in enumerate(CONTENTS, 1):
        response = s3.get_object(**name, PartNumber=number)
        assert (response["PartsCount"], response["Body"].read()) == (3, content)
    with expect_error("InvalidPartNumber"):
        s3.get_object(**name, PartNumber=4)
    with expect_error("InvalidRequest"):
        s3.get_object(**name, PartNumber=1, Range="bytes=0-1")
    attributes = s3.get_object_attributes(**name, MaxParts=1, PartNumberMarker=1,
                                          ObjectAttributes=["ETag", "ObjectParts", "ObjectSize"])
    assert (attributes["ETag"], attributes["ObjectSize"]) == (etag[1:-1], sum(map(len, CONTENTS)))
    assert attributes["ObjectParts"] == {
        "TotalPartsCount": 3, "PartNumberMarker": 1, "NextPartNumberMarker": 2, "MaxParts": 1,
        "IsTruncated": True, "Parts": [{"PartNumber": 2, "Size": len(CONTENTS[1])}]}

    shared_cluster.run_command("append", "-", f"/{bucket}/copy", stdin=b"!")
    response = s3.get_object(**name, PartNumber=1)
    assert "PartsCount" not in response and response["Body"].read() == b"".join(CONTENTS) + b"!"


def test_deletion_of_a_bucket_discards_its_uploads(shared_cluster, s3, bucket):
    upload_parts(s3, create_upload(s3, bucket), [b"part"])
    assert shared_cluster.get_report("uploads", "list", f"/{bucket}")

    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)

    assert shared_cluster.get_report("uploads", "list", f"/{bucket}") == []


def test_recreated_bucket_has_no_multipart_upload(shared_cluster, s3, bucket, expect_error):
    upload = create_upload(s3, bucket)
    parts = upload_parts(s3, upload, [b"part"])
    create_upload(s3, bucket, "listed")

    shared_cluster.run_command("rm", "-r", f"/{bucket}")
    s3.create_bucket(Bucket=bucket)
    new_upload = create_upload(s3, bucket)

    with expect_error("NoSuchUpload"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    [listed_upload] = s3.list_multipart_uploads(Bucket=bucket)["Uploads"]
    assert listed_upload["UploadId"] == new_upload["UploadId"]
    assert shared_cluster.list_names(f"/{bucket}") == []
