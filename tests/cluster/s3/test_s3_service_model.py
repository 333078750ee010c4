"""Compares the responses of the S3 gateway with the service model of botocore."""

import re
import uuid
from xml.etree import ElementTree

# Fields of the features that the gateway refuses, and of checksums that no request asks for.
OPTIONAL_FIELDS = re.compile(
    r"SSE|Encryption|BucketKey|ObjectLock|RequestCharged|VersionId$|DeleteMarker|Expiration|Abort"
    r"|Restore|Archive|Replication|Website|TagCount|MissingMeta|Checksum(CRC32C|CRC64|SHA)")


def list_missing_fields(shape, value):
    if shape.type_name == "list":
        return {name for item in value for name in list_missing_fields(shape.member, item)}
    missing = set()
    for name, member in getattr(shape, "members", {}).items():
        if name in value:
            missing |= list_missing_fields(member, value[name])
        elif not OPTIONAL_FIELDS.search(name):
            missing.add(name)
    return missing


def test_every_operation_has_the_status_and_fields_of_the_model(s3):
    bucket = uuid.uuid4().hex
    request_ids = []

    def check_call(method, absent_fields="", **arguments):
        model = s3.meta.service_model.operation_model(s3.meta.method_to_api_mapping[method])
        if method != "list_buckets":
            arguments["Bucket"] = bucket
        response = getattr(s3, method)(**arguments)
        assert response["ResponseMetadata"]["HTTPStatusCode"] == model.http.get("responseCode", 200)
        request_ids.append(response["ResponseMetadata"]["RequestId"])
        if model.output_shape:
            assert list_missing_fields(model.output_shape, response) == set(absent_fields.split())
        return response

    check_call("create_bucket")
    check_call("head_bucket")
    check_call("list_buckets")
    check_call("get_bucket_location")
    check_call("get_bucket_versioning", "Status MFADelete")
    checksum = {"ChecksumAlgorithm": "CRC32"}
    for key in "a/1", "b", "c":
        check_call("put_object", Key=key, Body=b"content", CacheControl="no-cache",
                   ContentDisposition="inline", ContentEncoding="identity", ContentLanguage="en",
                   Expires="2030-01-01", **checksum)
        upload_id = check_call("create_multipart_upload", Key=key, **checksum)["UploadId"]
    # S3 omits the header for the storage class STANDARD, and PartsCount without PartNumber.
    check_call("head_object", "StorageClass PartsCount", Key="b", ChecksumMode="ENABLED")
    check_call("get_object", "StorageClass PartsCount ContentRange", Key="b",
               ChecksumMode="ENABLED")["Body"].read()
    check_call("get_object_tagging", Key="b")
    check_call("copy_object", Key="d", CopySource=f"{bucket}/b", **checksum)
    check_call("list_objects", Delimiter="/", MaxKeys=2)
    check_call("list_objects", "Delimiter CommonPrefixes NextMarker", MaxKeys=2)
    check_call("list_objects_v2", Delimiter="/", MaxKeys=2, StartAfter="0", ContinuationToken="",
               FetchOwner=True)
    check_call("list_object_versions", Delimiter="/", MaxKeys=2)
    check_call("list_multipart_uploads", Delimiter="/", MaxUploads=2, EncodingType="url")

    upload = {"Key": "c", "UploadId": upload_id}
    check_call("upload_part_copy", **upload, PartNumber=2, CopySource=f"{bucket}/b")
    etag = check_call("upload_part", **upload, PartNumber=1, Body=b"part", **checksum)["ETag"]
    check_call("list_parts", **upload)
    result = check_call("complete_multipart_upload", **upload,
                        MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert result["Location"] == f"{s3.meta.endpoint_url}/{bucket}/c"
    # The checksums of single parts are not kept.
    check_call("get_object_attributes", "ChecksumCRC32", Key="c", ObjectAttributes=[
        "ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"])
    for entry in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]:
        check_call("abort_multipart_upload", Key=entry["Key"], UploadId=entry["UploadId"])
    check_call("delete_object", Key="d")
    check_call("delete_objects",
               Delete={"Objects": [{"Key": key} for key in ["a/1", "b", "c", "invalid//key"]]})
    check_call("delete_bucket")
    assert len(set(request_ids)) == len(request_ids)


def test_error_names_its_request_and_resource(gateway, bucket):
    connection = gateway.start_request("GET", f"/{bucket}/missing%26key?versionId=null")
    response = connection.getresponse()
    error = ElementTree.fromstring(response.read())
    connection.close()
    assert re.fullmatch("[0-9A-F]{16}", response.headers["x-amz-request-id"])
    assert error.findtext("RequestId") == response.headers["x-amz-request-id"]
    assert error.findtext("Resource") == f"/{bucket}/missing%26key"


def test_uploads_of_one_key_are_listed_in_creation_order(s3, bucket):
    expected = [s3.create_multipart_upload(Bucket=bucket, Key="key")["UploadId"] for _ in range(8)]
    uploads = s3.list_multipart_uploads(Bucket=bucket)["Uploads"]
    assert [upload["UploadId"] for upload in uploads] == expected


def test_unknown_tagging_directive_is_refused(s3, bucket, expect_error):
    s3.put_object(Bucket=bucket, Key="a")
    s3.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a", TaggingDirective="REPLACE")
    with expect_error("NotImplemented"):
        s3.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a", TaggingDirective="MERGE")
