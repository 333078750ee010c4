"""`rackfs bench stream`."""


def test_default_workloads_report_every_phase_and_remove_their_files(cluster):
    cluster.start_nodes()
    report = cluster.get_report("bench", "stream", "--size=9MiB", "--duration=50ms", "--streams=3")

    assert list(report) == ["write_1", "read_1", "write_3", "read_3", "append", "range_read",
                            "small_write", "small_read"]
    assert report["read_3"]["latency"]["count"] == 3
    assert report["write_1"]["bytes_per_second"] > 0
    # The rate is rounded, so it is 0 if the only append takes more than 2 s.
    assert (report["append"]["operations_per_second"] > 0
            or report["append"]["latency"]["max_ms"] > 1000)
    assert cluster.list_names("/") == []


def test_invalid_workload_and_stream_count_are_refused(cluster):
    cluster.start_nodes()
    assert "unknown workload: name=fast" in cluster.get_error("bench", "stream", "--workload=fast")
    assert "--streams must be between" in cluster.get_error("bench", "stream", "--streams=0")
