"""S3 requests that other writes overtake, or that their client has abandoned."""

import contextlib
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, generate_bytes, wait_until
from s3_gateway import Gateway, read_response
from test_s3_outcomes import format_completion, start_upload

# Lets a request reach the step that a pause blocks. A shorter wait only makes a test less strict.
SETTLE_SECONDS = 0.5


@pytest.fixture
def own_gateway(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as gateway:
        yield gateway


def test_self_copy_does_not_undo_a_concurrent_put_or_delete(cluster, own_gateway):
    targets = ["/bucket/replaced", "/bucket/deleted"]
    for target in targets:
        assert own_gateway.send_request("PUT", target, b"old")[0] == 200
    # The checksum makes each copy read its source. An empty put needs no chunkserver.
    with cluster.pause_nodes(role="chunkserver"):
        copies = [own_gateway.start_request("PUT", target, b"", {
            "x-amz-copy-source": target, "x-amz-checksum-algorithm": "SHA256",
            "x-amz-metadata-directive": "REPLACE"}) for target in targets]
        time.sleep(SETTLE_SECONDS)
        assert own_gateway.send_request("PUT", targets[0], b"")[0] == 200
        assert own_gateway.send_request("DELETE", targets[1])[0] == 204
    statuses = [read_response(copy)[0] for copy in copies]

    assert own_gateway.send_request("GET", targets[0]) == (200, b"")
    assert own_gateway.send_request("GET", targets[1]) == (404, b"NoSuchKey")
    assert statuses == [200, 404]


def test_copy_to_another_key_keeps_the_source_that_it_has_read(cluster, own_gateway):
    cluster.write_file("/bucket/key", b"old")
    addresses = {node.address for node in cluster.get_nodes(role="chunkserver")}

    def has_started_to_read():
        lines = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
        return any(f"pid={own_gateway.process.pid}," in line and line.split()[4] in addresses
                   for line in lines)

    with cluster.pause_nodes(role="chunkserver"):
        copy = own_gateway.start_request("PUT", "/bucket/copy", b"", {
            "x-amz-copy-source": "/bucket/key", "x-amz-checksum-algorithm": "SHA256"})
        wait_until(has_started_to_read)
        assert own_gateway.send_request("PUT", "/bucket/key", b"")[0] == 200

    assert read_response(copy)[0] == 200
    assert cluster.read_file("/bucket/copy") == b"old"


@contextlib.contextmanager
def run_draining_gateway(cluster):
    """On exit, waits until the gateway has finished all requests that it has read."""
    with Gateway(cluster) as gateway:
        yield gateway
        time.sleep(SETTLE_SECONDS)


def test_resumed_gateway_drops_abandoned_requests(shared_cluster, gateway, bucket):
    targets = [f"/{bucket}/{name}" for name in ("put", "deleted", "copied")]
    shared_cluster.write_file(f"/{bucket}/source", b"old")
    with run_draining_gateway(shared_cluster) as paused_gateway:
        paused_gateway.process.send_signal(signal.SIGSTOP)
        try:
            paused_gateway.start_request("PUT", targets[0], b"old").close()
            paused_gateway.start_request("DELETE", targets[1]).close()
            paused_gateway.start_request(
                "PUT", targets[2], b"", {"x-amz-copy-source": f"/{bucket}/source"}).close()
            for target in targets:
                assert gateway.send_request("PUT", target, b"new")[0] == 200
        finally:
            paused_gateway.process.send_signal(signal.SIGCONT)
    assert [shared_cluster.read_file(target) for target in targets] == [b"new"] * 3


def test_put_that_is_abandoned_while_it_writes_replaces_nothing(cluster, own_gateway):
    sizes = [1, MIB]
    with run_draining_gateway(cluster) as gateway, cluster.pause_nodes(role="chunkserver"):
        connections = [gateway.start_request("PUT", f"/bucket/{size}", bytes(size))
                       for size in sizes]
        time.sleep(SETTLE_SECONDS)
        for size, connection in zip(sizes, connections):
            connection.close()
            assert own_gateway.send_request("PUT", f"/bucket/{size}", b"")[0] == 200
    assert [cluster.read_file(f"/bucket/{size}") for size in sizes] == [b"", b""]


def test_abandoned_put_does_not_recreate_a_deleted_key(cluster, own_gateway):
    requests = {"/bucket/key": {}, "/bucket/a/b/key": {}, "/bucket/lock": {"If-None-Match": "*"}}
    cluster.run_command("mkdir", "-p", "/bucket/a/b")
    cluster.write_file("/bucket/a/b/sibling", b"")
    with run_draining_gateway(cluster) as gateway, cluster.pause_nodes(role="chunkserver"):
        connections = [gateway.start_request("PUT", target, b"old", headers)
                       for target, headers in requests.items()]
        time.sleep(SETTLE_SECONDS)
        for (target, headers), connection in zip(requests.items(), connections):
            connection.close()
            assert own_gateway.send_request("PUT", target, b"", headers)[0] == 200
            assert own_gateway.send_request("DELETE", target)[0] == 204
    assert [own_gateway.send_request("GET", target)[0] for target in requests] == [404] * 3


def count_undone_requests(cluster, gateway, target, method, has_entry, step_microseconds=50):
    """Returns how often an abandoned request for the directory key `target` undid a later one."""
    undone_count = 0
    later_methods = ["PUT", "DELETE"] if method == "PUT" else ["PUT"]
    if has_entry:
        assert gateway.send_request("PUT", target + "entry", b"")[0] == 200
    with Gateway(cluster) as paused_gateway:
        # Some pauses fall between the check of the connection and a mutation.
        for delay_microseconds in range(0, 2000, step_microseconds):
            connection = paused_gateway.start_request(method, target, b"")
            time.sleep(delay_microseconds / 1e6)
            paused_gateway.process.send_signal(signal.SIGSTOP)
            try:
                # Unlike close(), this lets the test wait for the end of the request.
                connection.sock.shutdown(socket.SHUT_WR)
                for later_method in later_methods:
                    assert gateway.send_request(later_method, target, b"")[0] in (200, 204)
            finally:
                paused_gateway.process.send_signal(signal.SIGCONT)
            read_response(connection)
            status = gateway.send_request("GET", target)[0]
            assert status in (200, 404)
            undone_count += status != (404 if method == "PUT" else 200)
    return undone_count


@pytest.mark.parametrize("has_entry", [False, True])
@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_abandoned_request_does_not_change_a_directory_key(shared_cluster, gateway, bucket, method,
                                                           has_entry):
    assert count_undone_requests(shared_cluster, gateway, f"/{bucket}/key/", method, has_entry) == 0


@pytest.mark.parametrize("method, opposite_method", [("PUT", "DELETE"), ("DELETE", "PUT")])
def test_abandoned_request_does_not_change_a_bucket(shared_cluster, gateway, bucket, method,
                                                    opposite_method):
    target = f"/{bucket}"
    with Gateway(shared_cluster) as paused_gateway:
        for delay_microseconds in range(0, 1000, 20):
            connection = paused_gateway.start_request(method, target, b"")
            time.sleep(delay_microseconds / 1e6)
            paused_gateway.process.send_signal(signal.SIGSTOP)
            try:
                connection.sock.shutdown(socket.SHUT_WR)
                assert gateway.send_request(method, target, b"")[0] in (200, 204, 404)
                assert gateway.send_request(opposite_method, target, b"")[0] in (200, 204)
            finally:
                paused_gateway.process.send_signal(signal.SIGCONT)
            read_response(connection)
            assert gateway.send_request("HEAD", target)[0] == (404 if method == "PUT" else 200)


@pytest.mark.parametrize("key", ["key", "parent/key"])
def test_put_does_not_recreate_a_bucket_that_is_deleted_during_its_body(shared_cluster, gateway,
                                                                        bucket, key):
    def generate_body():
        yield bytes(MIB)
        time.sleep(SETTLE_SECONDS)
        assert gateway.send_request("DELETE", f"/{bucket}")[0] == 204
        yield b"x"

    response = gateway.send_request("PUT", f"/{bucket}/{key}", generate_body(),
                                    {"Content-Length": str(MIB + 1)})

    assert response == (404, b"NoSuchBucket")
    assert gateway.send_request("HEAD", f"/{bucket}")[0] == 404


def test_put_reports_a_bucket_that_is_deleted_before_its_first_commit(gateway, bucket):
    def generate_body():
        yield b"x"
        time.sleep(SETTLE_SECONDS)
        assert gateway.send_request("DELETE", f"/{bucket}")[0] == 204
        yield bytes(MIB)
        time.sleep(3 * SETTLE_SECONDS)
        yield b"x"

    response = gateway.send_request("PUT", f"/{bucket}/key", generate_body(),
                                    {"Content-Length": str(MIB + 2)})

    assert response == (404, b"NoSuchBucket")


def test_concurrent_writes_of_one_directory_key_all_succeed(gateway, bucket):
    target = f"/{bucket}/parent/key/"

    def put_and_delete(_):
        return [gateway.send_request(method, target, b"")[0] for method in ("PUT", "DELETE")]

    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(put_and_delete, range(32))) == [[200, 204]] * 32


def test_abort_fails_after_a_completion_whose_object_is_replaced(shared_cluster, gateway, s3,
                                                                 bucket):
    with Gateway(shared_cluster) as paused_gateway:
        # Pauses the abort at many points. The outcome must be consistent at each of them.
        for delay_microseconds in range(0, 2000, 50):
            upload = start_upload(s3, bucket, b"")
            target = f"/{bucket}/key?uploadId={upload['UploadId']}"
            abort = paused_gateway.start_request("DELETE", target)
            time.sleep(delay_microseconds / 1e6)
            paused_gateway.process.send_signal(signal.SIGSTOP)
            try:
                status, _ = gateway.send_request("POST", target, format_completion(upload))
                assert gateway.send_request("PUT", f"/{bucket}/key", b"")[0] == 200
            finally:
                paused_gateway.process.send_signal(signal.SIGCONT)
            assert (status, read_response(abort)[0]) in [(200, 404), (404, 204)]


def test_suffix_read_finds_a_key_that_is_replaced_and_purged(shared_cluster, gateway, bucket):
    target = f"/{bucket}/key"
    shared_cluster.write_file(target, b"content")
    with Gateway(shared_cluster) as paused_gateway:
        # A suffix range takes a lookup by path and one by id. Some pauses fall between them.
        for delay_microseconds in range(0, 1000, 25):
            read = paused_gateway.start_request("GET", target, None, {"Range": "bytes=-4"})
            time.sleep(delay_microseconds / 1e6)
            paused_gateway.process.send_signal(signal.SIGSTOP)
            try:
                assert gateway.send_request("PUT", target, b"content")[0] == 200
                shared_cluster.run_command("trash", "purge", f"/{bucket}")
            finally:
                paused_gateway.process.send_signal(signal.SIGCONT)
            assert read_response(read) == (206, b"tent")


@pytest.mark.parametrize("size", [0, 100, MIB])
def test_concurrent_writes_of_one_key_all_succeed(gateway, bucket, size):
    contents = [generate_bytes(size, seed) for seed in range(8)]
    target = f"/{bucket}/parent/key"

    def put_and_delete(content):
        return [gateway.send_request("DELETE", target)[0],
                gateway.send_request("PUT", target, content)[0]]

    with ThreadPoolExecutor(len(contents)) as executor:
        assert list(executor.map(put_and_delete, contents * 2)) == [[204, 200]] * 16
    assert gateway.send_request("GET", target)[1] in contents


def test_put_succeeds_in_a_recreated_bucket(gateway, bucket):
    connection = gateway.start_request("PUT", f"/{bucket}/key", None,
                                       {"Content-Length": str(MIB + 1), "Expect": "100-continue"})
    # The interim response follows the first check of the bucket.
    assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100")
    assert gateway.send_request("DELETE", f"/{bucket}")[0] == 204
    connection.send(bytes(MIB))
    # The gateway creates its staging file meanwhile.
    time.sleep(1)
    assert gateway.send_request("PUT", f"/{bucket}")[0] == 200
    connection.send(b"x")

    assert read_response(connection) == (200, b"")
    assert gateway.send_request("GET", f"/{bucket}/key") == (200, bytes(MIB) + b"x")
