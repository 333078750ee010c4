"""On 100 servers with about one lost chunk for each survivor, repair exceeds its bound.

The conditions of journal/hundred-machines.md, at a tenth of the rates and without clients: ten
racks of ten servers, disks 1.26 times as fast as the links, and no seek time. The script prints the
bound for an even spread, which the journal uses, and the bound for the best choice of sources that
the placement allows, which decides the result. `control` has disks that are ten times as fast.
"""

import collections
import itertools
import time

from shaped_lab import IS_CONTROL, MEGABIT, MIB, IdleMeter, Lab, get_option, run_reproduction

DEAD_TIMEOUT_SECONDS = 5
HOST_MBIT = get_option("host_mbit", 20)
CHUNK_BYTES = get_option("chunk_mib", 2) * MIB
LOST_CHUNK_COUNT = get_option("lost_chunks", 92)
PART_COUNT = 8
LINK_RATE = HOST_MBIT * MEGABIT
DISK_RATE = int(LINK_RATE * get_option("disk_factor", 12.6 if IS_CONTROL else 1.26))


def compute_min_source_load(sources_by_chunk):
    """Returns the least number of items that the busiest source must send."""
    for limit in itertools.count(1):
        chunks_by_source = collections.defaultdict(list)

        def assign_chunk(chunk_id, visited_sources):
            for source in set(sources_by_chunk[chunk_id]) - visited_sources:
                visited_sources.add(source)
                chunk_ids = chunks_by_source[source]
                if len(chunk_ids) < limit:
                    chunk_ids.append(chunk_id)
                    return True
                for index, other_id in enumerate(chunk_ids):
                    if assign_chunk(other_id, visited_sources):
                        chunk_ids[index] = chunk_id
                        return True
            return False

        if all(assign_chunk(chunk_id, set()) for chunk_id in sources_by_chunk):
            return limit


def check_promise(directory):
    lab = Lab(
        directory,
        rack_count=10,
        host_count=10,
        host_mbit=HOST_MBIT,
        uses_offload=True,
        settings={
            "chunk.size": f"{CHUNK_BYTES}B",
            "disk.bandwidth": f"{DISK_RATE}B/s",
            "disk.seek_time": "1us",
            "liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s",
        },
    )
    lab.start_cluster()
    lost_hosts = lab.list_hosts("rack10")
    while (missing_count := LOST_CHUNK_COUNT - len(lab.list_degraded_chunks(lost_hosts))) > 0:
        lab.store_files(
            max(5 * missing_count // 2, 8),
            CHUNK_BYTES,
            parallel_count=4,
            prefix=f"/file{len(lab.stored_chunk_ids)}.",
        )
    sources_by_chunk = {
        chunk_id: [host for host in sizes if host not in lost_hosts]
        for chunk_id, sizes in lab.list_degraded_chunks(lost_hosts).items()
    }
    survivor_count = len(lab.servers) - len(lost_hosts)
    mean_load = len(sources_by_chunk) / survivor_count
    link_seconds, disk_seconds = (CHUNK_BYTES / 0.25 / rate for rate in (LINK_RATE, DISK_RATE))

    def compute_bound(link_load, disk_load):
        return (
            DEAD_TIMEOUT_SECONDS
            + link_seconds
            + 1.25 * max(link_load * link_seconds, disk_load * disk_seconds)
        )

    # The two sources of a chunk may each send a part of it.
    source_load = (
        compute_min_source_load(
            {
                (chunk_id, part): sources
                for chunk_id, sources in sources_by_chunk.items()
                for part in range(PART_COUNT)
            }
        )
        / PART_COUNT
    )
    even_bound_seconds = compute_bound(mean_load, 2 * mean_load)
    bound_seconds = compute_bound(source_load, max(source_load, 2 * mean_load))

    idle_meter, fault_time = IdleMeter(), time.monotonic()
    lab.cut_rack_power("rack10")
    completions, remaining_count = collections.Counter(), len(sources_by_chunk)
    while remaining_count and time.monotonic() < fault_time + 120:
        time.sleep(0.1)
        count = len(lab.list_degraded_chunks(lost_hosts))
        completions[round(time.monotonic() - fault_time)] += remaining_count - count
        remaining_count = count
    seconds = time.monotonic() - fault_time
    print(
        f"lost_chunks={len(sources_by_chunk)} least_chunks_on_busiest_source={source_load} "
        f"copies completed by second: {dict(+completions)}"
    )
    return (
        seconds <= bound_seconds,
        (
            f"repair_seconds={seconds:.1f} bound_seconds={bound_seconds:.1f} "
            f"even_spread_bound_seconds={even_bound_seconds:.1f} {idle_meter.format_idle()}"
        ),
    )


run_reproduction(check_promise)
