"""Computes which failures each chunk survives in the events of state_samples.py.

A failure is a tuple (kind, count, further_server_count): the loss of any `count` domains of the
kind "server", "rack" or "zone", and of that many further servers.
"""

import collections
import functools
import itertools
import posixpath

from .history import select_events
from .redundancy import count_max_absent_members

# For the masters to notice that a server has stopped, or has returned with fewer replicas.
DETECTION_SECONDS = 15
SILENT_FAULTS = ("kill", "pause", "rack_loss", "rack_power_cut", "rack_destruction", "zone_outage")


@functools.lru_cache(maxsize=50_000)
def count_absent_members(members, lost_domains, further_count):
    """`members` has the domains of each member of a stripe. Any further domains are lost too."""
    remainders = (domains - lost_domains for domains in members)
    return count_max_absent_members(
        [domains for domains in remainders if len(domains) <= further_count], further_count)


class Placement:
    """The chunks and stripes of `sample`, with the replicas that `holders` maps each chunk to."""

    def __init__(self, sample, holders):
        self._sample = sample
        self._holders = holders
        self._members = {}
        self.stripe_ids = collections.defaultdict(list)
        for stripe_id, stripe in sample["stripes"].items():
            for chunk_id in stripe["members"]:
                self.stripe_ids[chunk_id].append(stripe_id)

    def get_holders(self, chunk_id):
        return self._holders.get(chunk_id, frozenset())

    def list_promised_failures(self, chunk_id):
        has_zones = len({server["zone"] for server in self._sample["servers"].values()}) >= 3
        failures = [("server", 0, 0), ("server", 1, 0), ("server", 2, 0), ("rack", 1, 0)]
        failures += [("zone", 1, 0)] if has_zones else []
        failures += [("server", 3, 0)] if self.stripe_ids[chunk_id] else []
        if self._sample["chunks"][chunk_id] == 3:
            return [*failures, ("rack", 2, 0)]
        return [*failures, *(("server", count, 0) for count in (4, 5, 6)),
                *(("zone" if has_zones else "rack", 1, count) for count in (1, 2))]

    def survives_failure(self, chunk_id, failure):
        kind, count, further_server_count = failure
        if not further_server_count:
            return self._survives_domains(chunk_id, kind, count, frozenset())
        servers = self._sample["servers"]
        return all(
            self._survives_domains(chunk_id, "server", further_server_count, frozenset(
                name for name, server in servers.items() if server[kind] == domain))
            for domain in {server[kind] for server in servers.values()})

    def describe_chunk(self, chunk_id):
        """Lists the servers of the chunk, and of the members of its stripes."""
        def format_holders(member_id):
            return "+".join(sorted(self.get_holders(member_id))).replace("chunkserver", "") or "-"

        return " ".join([format_holders(chunk_id), *(
            f"stripe {stripe_id}: "
            + " ".join(map(format_holders, self._sample["stripes"][stripe_id]["members"]))
            for stripe_id in self.stripe_ids[chunk_id])])

    def _list_domains(self, chunk_id, kind):
        holders = self.get_holders(chunk_id)
        if kind == "server":
            return holders
        return frozenset(self._sample["servers"][name][kind] for name in holders)

    def _survives_domains(self, chunk_id, kind, count, lost_domains):
        """A failure must include all domains of the chunk, and one stripe must survive it alone."""
        domains = self._list_domains(chunk_id, kind) - lost_domains
        if len(domains) > count:
            return True
        for stripe_id in self.stripe_ids[chunk_id]:
            stripe = self._sample["stripes"][stripe_id]
            if (stripe_id, kind) not in self._members:
                self._members[stripe_id, kind] = tuple(
                    self._list_domains(member_id, kind) for member_id in stripe["members"])
            if count_absent_members(self._members[stripe_id, kind], domains | lost_domains,
                                    count - len(domains)) <= stripe["parity_count"]:
                return True
        return False


def list_replicas(chunk_ids_by_server):
    return {(chunk_id, name) for name, chunk_ids in chunk_ids_by_server.items()
            for chunk_id in chunk_ids}


def group_holders(replicas, absent_servers):
    holders = collections.defaultdict(set)
    for chunk_id, name in replicas:
        if name not in absent_servers:
            holders[chunk_id].add(name)
    return {chunk_id: frozenset(names) for chunk_id, names in holders.items()}


class FaultRecord:
    def __init__(self, events):
        self._faults = select_events(events, "fault")
        self._damage = [
            (event["end"], {(posixpath.basename(path)[:16], path.split("/")[-3])
                            for path in event["paths"]})
            for event in select_events(events, ("fault", "deleted_replicas")) if "paths" in event]

    def list_impaired_servers(self, start, end, includes_outages=True):
        """Returns those of which the masters may have a wrong view at some time of the interval."""
        return {name for fault in self._faults for name in fault["nodes"]
                if fault["start"] <= end and start <= fault["end"] + DETECTION_SECONDS
                and (includes_outages or not fault.get("is_outage"))}

    def list_silent_servers(self, start, end):
        """Returns those that the leader must know to be silent throughout the interval."""
        if any(start - DETECTION_SECONDS < time < end for fault in self._faults
               if fault.get("affects_masters") for time in (fault["start"], fault["end"])):
            return set()
        return {name for fault in self._faults for name in fault["nodes"]
                if fault["kind"] in SILENT_FAULTS
                and fault["start"] + DETECTION_SECONDS <= start and end < fault["end"]}

    def list_damaged_replicas(self, end):
        return set().union(*(replicas for time, replicas in self._damage if time <= end))


def list_sample_pairs(events):
    """Yields consecutive samples without a restore between them, and the chunks that both use."""
    for first, second in itertools.pairwise(select_events(events, "state_sample")):
        if first["epoch"] == second["epoch"]:
            yield first, second, sorted(first["chunks"].keys() & second["chunks"].keys())


def compare_margins(faults, first, second, chunk_ids):
    """Yields (chunk id, failures that it no longer survives, description) for each changed chunk.

    A fault in the interval can follow the masters' action. So a replica that it may have taken
    counts in `second` even if it is gone, and never in `first`."""
    start, end = first["start"], second["end"]
    impaired_servers = faults.list_impaired_servers(start, end, includes_outages=False)
    damaged_replicas = faults.list_damaged_replicas(end)
    earlier_dead, later_dead = (
        {name for name, server in sample["servers"].items() if server["is_dead"]}
        for sample in (first, second))
    absent_servers = faults.list_silent_servers(start, end) | earlier_dead & later_dead
    taken_replicas = {
        replica for replica in list_replicas(first["listed"]) | list_replicas(second["unusable"])
        if replica[1] in impaired_servers or replica in damaged_replicas}
    earlier_holders = group_holders(list_replicas(first["listed"]) - taken_replicas,
                                    absent_servers | earlier_dead)
    later_holders = group_holders(list_replicas(second["listed"]) | taken_replicas, absent_servers)
    changed_ids = {chunk_id for chunk_id, names in earlier_holders.items()
                   if not names <= later_holders.get(chunk_id, frozenset())}
    for stripe_id, stripe in first["stripes"].items():
        if stripe_id not in second["stripes"] or not changed_ids.isdisjoint(stripe["members"]):
            changed_ids = changed_ids.union(stripe["members"])
    # No promise needs a fourth replica, so the earlier margin is that of any three.
    before = Placement(first, {
        chunk_id: frozenset(sorted(names)[:3]) for chunk_id, names in earlier_holders.items()})
    after = Placement(second, later_holders)
    for chunk_id in filter(changed_ids.__contains__, chunk_ids):
        failures = before.list_promised_failures(chunk_id)
        if first["chunks"][chunk_id] != second["chunks"][chunk_id]:
            # Both classes promise parity.
            later_failures = [*after.list_promised_failures(chunk_id), ("server", 3, 0)]
            failures = [failure for failure in failures if failure in later_failures]
        failures = [failure for failure in failures if before.survives_failure(chunk_id, failure)
                    and not after.survives_failure(chunk_id, failure)]
        yield chunk_id, failures, failures and (
            "before:", before.describe_chunk(chunk_id), "after:", after.describe_chunk(chunk_id))


def list_unstored_replicas(faults, first, second):
    """Returns the good replicas of both samples that had no file between them, without a fault."""
    impaired_servers = faults.list_impaired_servers(first["start"], second["end"])
    replicas = (list_replicas(first["listed"]) & list_replicas(second["listed"])
                - list_replicas(first["stored"]) - faults.list_damaged_replicas(second["end"]))
    return sorted(
        (chunk_id, name) for chunk_id, name in replicas
        if name in first["stored"] and name not in impaired_servers
        and not first["servers"][name]["is_dead"])


def compare_report(faults, first, second, chunk_ids):
    """Yields (failure that the report of `first` tolerates, a chunk that it destroys or None)."""
    status = first["status"]
    impaired_servers = faults.list_impaired_servers(first["start"], second["end"])
    replicas = list_replicas(first["stored"]) | {
        (chunk_id, name) for sample in (first, second)
        for chunk_id, name in list_replicas(sample["listed"])
        if name in impaired_servers or name not in first["stored"]}
    placement = Placement(
        {**first, "stripes": {**first["stripes"], **second["stripes"]}},
        group_holders(replicas, faults.list_silent_servers(status["start"], status["end"])))
    # Which stripes the other chunks had at the time of the report is unknown.
    stable_ids = first["stripes"].keys() & second["stripes"].keys()
    chunk_ids = [chunk_id for chunk_id in chunk_ids
                 if stable_ids.issuperset(placement.stripe_ids[chunk_id])]
    claims = []
    if status["safety"]["is_all_data_readable"]:
        claims += [(kind, status["safety"][f"tolerated_{kind}_failures"] or 0, chunk_ids)
                   for kind in ("server", "rack", "zone")]
    if server_count := status["parity"]["tolerated_server_failures"]:
        claims.append(("server", server_count, list(filter(placement.stripe_ids.get, chunk_ids))))
    for kind, count, covered_ids in claims:
        # A report of zero failures is also that of a leader that has not examined the data.
        if count:
            yield (kind, count), next((
                f"{chunk_id} on {placement.describe_chunk(chunk_id)}" for chunk_id in covered_ids
                if not placement.survives_failure(chunk_id, (kind, count, 0))), None)
