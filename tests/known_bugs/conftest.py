"""The fixtures of tests/cluster that the tests of known bugs use."""

from cluster.conftest import (  # noqa: F401
    add_team, cluster, create_file_system, deployed_cluster, directory, memory_cluster,
    memory_directory, mount, other_mount, shared_cluster)
