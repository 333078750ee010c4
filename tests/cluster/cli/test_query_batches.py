"""Several threads of a master answer a large batch of queries. CI runs this under TSan too."""


def test_large_batches_beside_mutations_get_correct_answers(shared_cluster):
    report = shared_cluster.get_report(
        "bench", "metadata", "--duration=500ms", "--clients=1", "--depth=256")

    assert report["is_verified"]
    assert report["stat"]["query_latency"]["count"] >= 256
