"""Other clients act between two requests that a gateway sends to the masters."""

import contextlib
import select
import signal
import socket
import time

import pytest

from local_cluster import KIB, wait_until
from mounts import pause_process
from s3_gateway import Gateway, read_response

STEP_SECONDS = 0.03


def advance_gateways(cluster, *gateways):
    """Lets the paused `gateways` make at most one round trip to the masters."""
    with cluster.pause_nodes(role="master"):
        for signal_number in signal.SIGCONT, signal.SIGSTOP:
            for gateway in gateways:
                gateway.process.send_signal(signal_number)
            time.sleep(STEP_SECONDS)
    time.sleep(STEP_SECONDS)


def advance_until(cluster, predicate, *gateways):
    wait_until(lambda: advance_gateways(cluster, *gateways) or predicate())


def has_response(connection):
    return bool(select.select([connection.sock], [], [], 0)[0])


@contextlib.contextmanager
def repeat_part_twice(cluster, sizes, previous_size=10):
    """Yields an upload with one part, two gateways, and their repetitions of that part, which await
    their bodies."""
    with Gateway(cluster) as first, Gateway(cluster) as second:
        upload = {"Bucket": "bucket", "Key": "key"}
        upload["UploadId"] = first.create_client().create_multipart_upload(**upload)["UploadId"]
        target = f"/bucket/key?partNumber=1&uploadId={upload['UploadId']}"
        for gateway in first, second:
            assert gateway.send_request("PUT", target, bytes(previous_size))[0] == 200
        with pause_process(first.process), pause_process(second.process):
            connections = [gateway.start_request("PUT", target, None, {"Content-Length": str(size),
                                                                       "Expect": "100-continue"})
                           for gateway, size in zip((first, second), sizes)]
            # In lockstep, neither attempt lists the other before its creation.
            advance_until(cluster, lambda: all(map(has_response, connections)), first, second)
        for connection in connections:
            assert connection.sock.recv(KIB) == b"HTTP/1.1 100 Continue\r\n\r\n"
        yield upload, (first, second), connections


@pytest.mark.parametrize("step", [1, -1])
def test_simultaneous_attempts_at_a_part_are_charged_once(cluster, step):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    with repeat_part_twice(cluster, (10, 10), previous_size=0) as (_, _, connections):
        statuses = []
        for connection in connections[::step]:
            connection.send(bytes(10))
            statuses.append(read_response(connection)[0])
    assert statuses in ([200, 200], [200, 409])
    [upload] = cluster.get_report("uploads", "list", "/bucket")
    assert upload["size"] == 10


def test_attempt_at_a_part_replaces_one_that_was_written_before_its_second_listing(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as first, Gateway(cluster) as second:
        s3, upload = first.create_client(), {"Bucket": "bucket", "Key": "key"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        target = f"/bucket/key?partNumber=1&uploadId={upload['UploadId']}"
        for step_count in range(1, 6):
            assert second.send_request("PUT", target, b"")[0] == 200
            with pause_process(second.process):
                connection = second.start_request("PUT", target, bytes(10))
                for _ in range(step_count):
                    advance_gateways(cluster, second)
                assert first.send_request("PUT", target, bytes(10))[0] == 200
            assert read_response(connection)[0] in (200, 409)
            assert cluster.get_report("uploads", "list", "/bucket")[0]["size"] == 10


def test_overtaken_repetition_of_a_part_does_not_exceed_the_quota(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("team", "add", "bucket", "--client-config", tmp_path / "team")
    cluster.run_command("team", "quota", "bucket", "--bytes=100")
    with repeat_part_twice(cluster, (101, 10)) as (upload, gateways, (larger, smaller)):
        s3 = gateways[1].create_client()
        with pause_process(gateways[0].process):
            larger.send(bytes(101))
            advance_until(cluster, lambda: has_response(larger)
                          or s3.list_parts(**upload)["Parts"][0]["Size"] == 101, gateways[0])
            advance_gateways(cluster, gateways[0])
            smaller.send(bytes(10))
            assert read_response(smaller)[0] == 200
        read_response(larger)
        wait_until(lambda: cluster.get_report("uploads", "list", "/bucket")[0]["size"] == 10)


def test_abandoned_repetition_of_a_part_replaces_no_acknowledged_one(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as observer, Gateway(cluster) as first, Gateway(cluster) as second:
        s3, upload = observer.create_client(), {"Bucket": "bucket", "Key": "key"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        target = f"/bucket/key?partNumber=1&uploadId={upload['UploadId']}"

        def get_part_size():
            return s3.list_parts(**upload)["Parts"][0]["Size"]

        def advance_until_listed(gateway, size):
            connection = gateway.start_request("PUT", target, bytes(size))
            advance_until(cluster, lambda: get_part_size() == size, gateway)
            return connection

        for gateway in first, second:
            assert gateway.send_request("PUT", target, bytes(10))[0] == 200
        with pause_process(second.process):
            with pause_process(first.process):
                abandoned = advance_until_listed(first, 20)
                abandoned.sock.shutdown(socket.SHUT_WR)
                later = advance_until_listed(second, 30)
            read_response(abandoned)
        assert (read_response(later)[0], get_part_size()) in ((200, 30), (409, 20))


def test_delete_keeps_a_later_directory(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as gateway:
        assert gateway.send_request("PUT", "/bucket/directory/key", b"")[0] == 200
        with pause_process(gateway.process):
            connection = gateway.start_request("DELETE", "/bucket/directory/key")
            advance_until(cluster, lambda: cluster.get_report("trash", "list", "/bucket"), gateway)
            cluster.run_command("mkdir", "/bucket/directory")
        assert read_response(connection)[0] == 204
    assert cluster.list_names("/bucket") == ["directory"]


def test_delete_prunes_the_parents_of_a_newer_object_only_with_that_object(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as gateway, Gateway(cluster) as paused_gateway:
        for step_count in range(1, 7):
            assert paused_gateway.send_request("PUT", "/bucket/a/b/key", b"")[0] == 200
            with pause_process(paused_gateway.process):
                connection = paused_gateway.start_request("DELETE", "/bucket/a/b/key")
                for _ in range(step_count):
                    advance_gateways(cluster, paused_gateway)
                assert gateway.send_request("DELETE", "/bucket/a/b/key")[0] == 204
                assert gateway.send_request("PUT", "/bucket/a/b/key", b"")[0] == 200
            assert read_response(connection)[0] == 204
            has_object = gateway.send_request("HEAD", "/bucket/a/b/key")[0] == 200
            assert cluster.list_names("/bucket") == (["a"] if has_object else [])


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_self_copy_of_a_directory_key_undoes_no_concurrent_request(cluster, method):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    target, key = "/bucket/key/", {"Bucket": "bucket", "Key": "key/"}
    with Gateway(cluster) as first, Gateway(cluster) as second:
        s3 = first.create_client()
        for step_count in range(1, 5):
            assert second.send_request("PUT", target, b"")[0] == 200
            with pause_process(second.process):
                copy = second.start_request("PUT", target, b"", {"x-amz-copy-source": target})
                for _ in range(step_count):
                    advance_gateways(cluster, second)
                status = first.send_request(method, target, b"", {"x-amz-meta-state": "new"})[0]
                assert status in (200, 204)
            if method == "PUT":
                assert read_response(copy)[0] == 200
                assert s3.head_object(**key)["Metadata"] == {"state": "new"}
            else:
                assert read_response(copy)[0] in (200, 404)
                assert first.send_request("HEAD", target)[0] == 404


def read_directory_keys_during_their_put(cluster):
    """Returns the status and metadata of reads of keys that are absent and then have metadata."""
    answers = set()
    with Gateway(cluster) as writer, Gateway(cluster) as reader:
        for step_count in range(1, 4):
            key = f"/bucket/directory{step_count}/"
            assert writer.send_request("PUT", key + "file", b"")[0] == 200
            assert reader.send_request("HEAD", key)[0] == 404
            with pause_process(reader.process):
                connection = reader.start_request("HEAD", key)
                for _ in range(step_count):
                    advance_gateways(cluster, reader)
                assert writer.send_request("PUT", key, b"", {"x-amz-meta-owner": "a"})[0] == 200
                assert writer.send_request("DELETE", key + "file")[0] == 204
            with contextlib.closing(connection):
                response = connection.getresponse()
                answers.add((response.status, response.getheader("x-amz-meta-owner")))
    return answers


def test_directory_key_is_never_read_without_its_metadata(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    assert read_directory_keys_during_their_put(cluster) <= {(404, None), (200, "a")}
