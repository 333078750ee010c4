"""A directory and its attributes are created in one step."""

import contextlib
import os
import stat
from concurrent.futures import ThreadPoolExecutor


def collect_initial_modes(mount, other_mount):
    """Returns the modes that `other_mount` first sees for directories created with 0700."""
    modes = set()
    with ThreadPoolExecutor(1) as executor:
        for name in map(str, range(50)):
            creation = executor.submit(os.mkdir, mount / name, 0o700)
            while not creation.done():
                with contextlib.suppress(FileNotFoundError):
                    modes.add(stat.S_IMODE((other_mount / name).stat().st_mode))
            creation.result()
            modes.add(stat.S_IMODE((other_mount / name).stat().st_mode))
    return modes


def collect_initial_metadata(gateway, bucket):
    """Returns the metadata values that HEAD sees during puts of directory keys with "value"."""
    values = set()
    with ThreadPoolExecutor(1) as executor:
        for index in range(50):
            target = f"/{bucket}/key{index}/"
            put = executor.submit(gateway.send_request, "PUT", target, b"",
                                  {"x-amz-meta-name": "value"})
            is_finished = False
            while not is_finished:
                is_finished = put.done()
                with contextlib.closing(gateway.start_request("HEAD", target)) as connection:
                    response = connection.getresponse()
                if response.status == 200:
                    values.add(response.getheader("x-amz-meta-name"))
            assert put.result()[0] == 200
    return values


def test_directory_appears_with_its_mode(mount, other_mount):
    assert collect_initial_modes(mount, other_mount) == {0o700}


def test_uploaded_directories_appear_with_their_modes(shared_cluster, directory, mount, tmp_path):
    paths = [tmp_path.joinpath("tree", *["child"] * depth) for depth in range(20)]
    for path in paths:
        path.mkdir(0o700)
        (path / "file").touch()
    modes = set()
    for name in map(str, range(10)):
        with shared_cluster.start_command("put", "-r", paths[0], f"{directory}/{name}") as upload:
            for path in paths:
                copy = mount / name / path.relative_to(paths[0])
                while upload.poll() is None:
                    with contextlib.suppress(FileNotFoundError):
                        modes.add(stat.S_IMODE(copy.stat().st_mode))
                        break
                modes.add(stat.S_IMODE(copy.stat().st_mode))
        assert upload.returncode == 0
    assert modes == {0o700}


def test_directory_key_appears_with_its_metadata(gateway, bucket):
    assert collect_initial_metadata(gateway, bucket) == {"value"}


def test_put_of_a_directory_key_replaces_its_metadata(gateway, bucket):
    s3 = gateway.create_client()
    for metadata in {"first": "1"}, {"second": "2"}, {}:
        s3.put_object(Bucket=bucket, Key="key/", Metadata=metadata)
        assert s3.head_object(Bucket=bucket, Key="key/")["Metadata"] == metadata
