"""Limits of the S3 gateway (docs/s3.md)."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from s3_gateway import Gateway

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_recreated_bucket_has_no_multipart_upload(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        s3.create_bucket(Bucket="bucket")
        s3.create_multipart_upload(Bucket="bucket", Key="key")

        s3.delete_bucket(Bucket="bucket")
        s3.create_bucket(Bucket="bucket")

        uploads = s3.list_multipart_uploads(Bucket="bucket").get("Uploads")
    check_promise(not uploads, f"a new bucket lists multipart uploads: {uploads}")
