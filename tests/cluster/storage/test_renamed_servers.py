"""Chunkservers that return with their disks under new names."""

from pathlib import Path

from local_cluster import MIB, generate_bytes, wait_until


def test_old_names_do_not_restrict_the_repair_of_a_rack(cluster):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"liveness.dead_timeout": "3s"})
    cluster.write_file("/file", generate_bytes(20 * MIB))
    nodes = cluster.get_nodes(role="chunkserver")
    for node in nodes[:3]:
        cluster.signal_nodes(name=node.name)
        wait_until(lambda: cluster.get_nodes(name=node.name, pid=None))
        config_file = Path(node.config_file)
        text = config_file.read_text()
        config_file.write_text(text.replace(f'\nname = "{node.name}', f'\nname = "new-{node.name}'))
        cluster.start_nodes()
    assert len(cluster.get_report("status", "--servers")["servers"]) == 8

    cluster.signal_nodes(name=nodes[4].name)

    wait_until(lambda: not cluster.find_underreplicated_chunks(["/file"]))
    assert not cluster.get_report("status")["repair"]["is_held"]
