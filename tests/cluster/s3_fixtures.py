"""The fixtures of the S3 gateway's tests."""

import contextlib

import pytest
from botocore.exceptions import ClientError

from s3_gateway import Gateway


@pytest.fixture(scope="session")
def gateway(shared_cluster):
    """A gateway with the administrator's key of `shared_cluster`."""
    with Gateway(shared_cluster) as new_gateway:
        yield new_gateway


@pytest.fixture(scope="session")
def s3(gateway):
    return gateway.create_client()


@pytest.fixture
def bucket(directory):
    return directory[1:]


@pytest.fixture
def expect_error():
    """A context manager that asserts an S3 error code."""
    @contextlib.contextmanager
    def check_error_code(expected_code):
        with pytest.raises(ClientError) as error:
            yield
        assert error.value.response["Error"]["Code"] == expected_code, error.value

    return check_error_code
