"""The limit on one flood that test_overload.py applies only to three floods together."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from cluster.conftest import second_cluster  # noqa: F401
from control_group import can_create_groups
from test_overload import (  # noqa: F401
    FLOOD_PHASES, MIN_GOODPUT_FRACTION, confine_masters, control_groups, get_goodput,
    reference_cluster, run_benchmark)

pytestmark = [pytest.mark.known_bug, pytest.mark.root,
              pytest.mark.skipif(not can_create_groups(), reason="needs writable cgroups")]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_one_flood_of_stat_keeps_its_goodput(cluster, reference_cluster,  # noqa: F811
                                             control_groups):  # noqa: F811
    """Not strict, because only a rare flood misses the limit."""
    generator_cores = confine_masters([cluster, reference_cluster], control_groups, "stat")

    report = run_benchmark(cluster, control_groups, "stat", generator_cores, reference_cluster)

    fraction = min(get_goodput(report, phase) / report[phase]["capacity_per_second"]
                   for phase in FLOOD_PHASES)
    check_promise(fraction > MIN_GOODPUT_FRACTION, f"the goodput was {fraction} of the capacity")
