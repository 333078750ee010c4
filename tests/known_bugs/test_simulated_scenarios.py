"""Judges the measurements of `known_bug_scenarios`, which are in simulated time."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY

pytestmark = pytest.mark.known_bug

SCENARIO_BINARY = Path(BINARY).with_name("known_bug_scenarios")
SCENARIO_TIMEOUT_SECONDS = 600


@pytest.fixture
def measure_scenario(tmp_path):
    """A function that runs one scenario, and returns one of its recorded properties."""
    def run_scenario(scenario_name, property_name, *options):
        report_file = tmp_path / "report.json"
        subprocess.run([SCENARIO_BINARY, f"--gtest_filter=*.{scenario_name}",
                        f"--gtest_output=json:{report_file}", *options],
                       check=True, timeout=SCENARIO_TIMEOUT_SECONDS)
        [suite] = json.loads(report_file.read_text())["testsuites"]
        [scenario] = suite["testsuite"]
        return float(scenario[property_name])

    return run_scenario


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
@pytest.mark.parametrize("operation", ["Write", "Rename"])
def test_team_with_a_read_grant_does_not_delay_the_owner(measure_scenario, operation):
    """Without the reader, the scenario asserts that the operation takes under 0.1 s."""
    seconds = measure_scenario(f"{operation}BesideAnUnresponsiveReader", "seconds")
    check_promise(seconds < 0.5, f"the owner waited for {seconds} s")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_library_concatenation_of_unnoticed_damage_replaces_nothing(measure_scenario):
    readable_count = measure_scenario("ConcatenationOfUnnoticedDamage", "readable_count")
    check_promise(readable_count == 1, "a readable file was replaced with an unreadable one")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_refused_publication_keeps_content_that_cannot_be_staged(measure_scenario):
    published_count = measure_scenario("RepetitionOutsideAFullTeam", "published_count")
    check_promise(published_count == 1, "the repetition of PublishFile failed")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_team_with_one_stream_gets_an_equal_share(measure_scenario):
    """The tolerance is that of test_overload.py."""
    percent = measure_scenario("OneStreamBesideBusyTeams", "share_percent")
    check_promise(percent >= 70, f"the team got {percent}% of an equal share")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_short_repair_with_a_damaged_source_meets_the_bound(measure_scenario):
    """The worst of eight seeds decides. Not strict, because most changes alter the plans."""
    for seed in range(8):
        ratio = measure_scenario("DamagedSourceLateInAShortRepair", "bound_ratio",
                                 f"--gtest_random_seed={seed}")
        check_promise(ratio <= 1, f"the repair took {ratio} times its bound with seed {seed}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_repair_of_small_chunks_meets_the_bound(measure_scenario):
    miss_count = measure_scenario("RepairOfSmallChunks", "miss_count")
    check_promise(miss_count == 0, f"{miss_count} modelled repairs exceeded the bound")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_short_repair_beside_readers_of_one_file_meets_the_bound(measure_scenario):
    """Not strict, because most changes alter the schedule."""
    seconds = measure_scenario("ShortRepairBesideReadersOfOneFile", "excess_seconds")
    check_promise(seconds <= 0, f"the repair exceeded its bound by {seconds} s")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_reads_on_full_links_leave_a_silent_rack_within_five_seconds(measure_scenario):
    """The worst of 100 schedules decides, of which about one in ten misses the target."""
    for index in range(100):
        seconds = measure_scenario(
            f"SilentRackBesideReadersOnFullLinks/{index}", "max_wait_seconds")
        check_promise(seconds <= 5, f"a reader waited for {seconds} s in schedule {index}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_admitted_appends_of_mixed_sizes_wait_under_two_seconds():
    """The worst of three seeds decides. The load is above the capacity of the three disks."""
    for seed in range(1, 4):
        output = subprocess.check_output(
            [SCENARIO_BINARY.with_name("overload_benchmark"), "100", "--factors=2", "--racks=3",
             "--servers-per-rack=1", "--remote-hosts", "--request-kib=65536",
             "--small-request-kib=1024", "--read-fraction=0", "--seconds=20", "--file-mib=64",
             f"--seed={seed}"], text=True, timeout=SCENARIO_TIMEOUT_SECONDS)
        idle_p99_ms, p99_ms = map(int, re.findall(r"p99_ms=(\d+)", output))
        check_promise(p99_ms - idle_p99_ms <= 2000, f"seed {seed}: {output}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_readers_do_not_wait_for_a_slow_cache_server(measure_scenario):
    """About one of eight schedules misses the limit. Each first meets it with a normal link."""
    for seed in range(100):
        seconds = measure_scenario("ReadersBesideASlowCacheServer", "max_wait_seconds",
                                   f"--gtest_random_seed={seed}")
        check_promise(seconds < 3.5, f"a reader waited for {seconds} s with the seed {seed}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_bursts_of_many_clients_are_refused(measure_scenario):
    assert measure_scenario("SingleRequestsOfManyClients", "p99_seconds") < 2
    seconds = measure_scenario("BurstsOfManyClients", "p99_seconds")
    check_promise(seconds < 2, f"the admitted requests had a p99 of {seconds} s")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_cold_read_leaves_a_slow_path_from_a_busy_server(measure_scenario):
    assert measure_scenario("ColdReadFromAnIdleServer", "seconds") < 5
    seconds = measure_scenario("ColdReadFromABusyServer", "seconds")
    check_promise(seconds < 5, f"the read took {seconds} s")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_main_job_sustains_its_target_during_a_repair():
    """The target is 20 MB/s above the published load. Not strict, as the schedule decides."""
    output = subprocess.check_output(
        [SCENARIO_BINARY.with_name("overload_benchmark"), "560", "--file-mib=512", "--seconds=40",
         "--seed=5"], text=True, timeout=SCENARIO_TIMEOUT_SECONDS)
    p99_ms = int(re.search(r"p99_ms=(\d+).* completed$", output, re.MULTILINE)[1])
    check_promise("refused:" not in output and p99_ms < 1000, output)


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_rebuild_copies_intact_blocks_at_the_full_rate(measure_scenario):
    ratio = measure_scenario("RebuildOfOneBlock", "copy_time_ratio")
    check_promise(ratio <= 3, f"the rebuild of one block took {ratio} times as long as a copy")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_full_cluster_replaces_a_sparse_cold_stripe(measure_scenario):
    assert measure_scenario("PartialPurgeWithFreeSpace", "freed_count") == 6
    freed_count = measure_scenario("PartialPurgeInAFullCluster", "freed_count")
    check_promise(freed_count == 6, f"the purge of 6 members freed {freed_count}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_purge_at_level_4_keeps_the_stripe_of_the_backup(measure_scenario):
    assert measure_scenario("PurgeAfterAClassChangeAtLevel5", "deleted_count") == 0
    deleted_count = measure_scenario("PurgeAfterAClassChangeAtLevel4", "deleted_count")
    check_promise(deleted_count == 0, f"{deleted_count} members of the stripe were deleted")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_backup_from_before_a_conversion_survives_one_disk(measure_scenario):
    intact_count = measure_scenario("DiskLossAfterABackupFromBeforeTheConversion", "intact_count")
    check_promise(intact_count == 1, "an unchanged file of the backup is unreadable")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_long_job_keeps_its_work_beside_a_slow_server(measure_scenario):
    baseline_seconds = measure_scenario("LongCompactionWithoutAFault", "seconds")
    seconds = measure_scenario("LongCompactionWithASlowLastDestination", "seconds")
    check_promise(seconds <= baseline_seconds + 5, f"{seconds} s instead of {baseline_seconds} s")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_status_names_a_moderately_slow_disk(measure_scenario):
    fault_count = measure_scenario("WritesBesideADiskAtAThirtiethOfItsRate", "fault_count")
    check_promise(fault_count > 0, "the status named no fault")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_masters_start_with_the_right_time_beside_a_wrong_clock(measure_scenario):
    seconds = measure_scenario("StartWithAWrongClockAndAnAbsentMaster", "error_seconds")
    check_promise(seconds < 60, f"a modification time is wrong by {seconds} s")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_repair_of_several_racks_leaves_room_for_writes(measure_scenario):
    rack_count = measure_scenario("RepairOfThreeRacksInAClusterThatIsThreeQuartersFull",
                                  "writable_rack_count")
    check_promise(rack_count >= 3, f"{rack_count} of 7 running racks are writable")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_scrub_of_tiny_records_takes_a_quarter_of_a_disk(measure_scenario):
    percent = measure_scenario("ScrubOfTinyRecords", "peak_percent")
    check_promise(percent <= 25, f"the scrub read at {percent}% of the disk's bandwidth")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_failover_continues_a_cold_encoding(measure_scenario):
    is_continued = measure_scenario("FailoverDuringColdEncoding", "is_continued")
    check_promise(is_continued == 1, "the new leader discarded the pending stripe")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_leader_refuses_instead_of_building_a_backlog(measure_scenario):
    seconds = measure_scenario("ManyClientsAboveTheCapacityOfTheMasters", "max_wait_seconds")
    check_promise(seconds <= 2, f"a request waited for {seconds} s")
