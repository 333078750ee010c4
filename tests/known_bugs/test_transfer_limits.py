"""Changes of its source that `put` does not detect."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from test_upload_input import resume_upload_from_another_image

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


@pytest.mark.root
def test_resumed_upload_detects_an_image_with_equal_times(shared_cluster, directory, tmp_path):
    result = resume_upload_from_another_image(shared_cluster, directory, tmp_path,
                                              "ext4_with_nanoseconds")
    check_promise(result.returncode != 0, "put stored parts of the files of two images")
