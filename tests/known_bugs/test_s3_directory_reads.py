"""Masters of 0.2.0 cannot return a directory's attributes together with its entries."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from test_older_levels import start_released_cluster
from test_s3_interleavings import read_directory_keys_during_their_put

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_directory_key_under_masters_of_0_2_0_is_read_with_its_metadata(cluster):
    start_released_cluster(cluster, "0.2.0")
    answers = read_directory_keys_during_their_put(cluster)
    check_promise((200, None) not in answers, "HEAD returned the key without its metadata")
