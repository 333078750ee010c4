import pytest


@pytest.mark.parametrize("option", ["--depth=2", "--rate=500"])
def test_metadata_benchmark_verifies_answers_and_removes_its_files(shared_cluster, option):
    report = shared_cluster.get_report(
        "bench", "metadata", "--duration=300ms", "--clients=4", option)
    assert report["is_verified"]
    assert report["create"]["query_latency"]["count"] == 0
    assert report["create"]["mutation_latency"]["count"] > 0
    assert report["stat"]["query_latency"]["count"] > 0
    assert report["stat"]["mutation_latency"]["count"] == 0
    assert not [name for name in shared_cluster.list_names("/") if name.startswith("bench-meta")]


def test_metadata_benchmark_refuses_zero_clients(shared_cluster):
    assert "must be positive" in shared_cluster.get_error("bench", "metadata", "--clients=0")
