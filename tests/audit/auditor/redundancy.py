"""Computes which failures the replicas and stripes of a "disk_audit" event survive."""

import collections
import itertools


class Redundancy:
    def __init__(self, audit):
        self._replicas = audit["replicas"]
        self._stripes = collections.defaultdict(list)
        for stripe in audit["stripes"]:
            for member in stripe["members"]:
                self._stripes[member["chunk_id"]].append(stripe)

    def select_intact_replicas(self, extent):
        """`extent` can also be a member of a stripe, which has the committed checksum."""
        return [replica for replica in self._replicas.get(extent["chunk_id"], ())
                if replica["is_intact"] and replica["length"] >= extent["end_offset"]
                and (replica["length"] > extent["end_offset"]
                     or extent.get("crc32c", replica["crc32c"]) == replica["crc32c"])]

    def get_stripes(self, extent):
        return self._stripes[extent["chunk_id"]]

    def list_member_servers(self, stripe, key="server", lost_values=()):
        """Returns the servers of each member, except where the replica's `key` is lost."""
        return [{replica["server"] for replica in self.select_intact_replicas(member)
                 if replica[key] not in lost_values} for member in stripe["members"]]

    def is_readable(self, extent, lost_racks):
        return any(
            replica["rack"] not in lost_racks for replica in self.select_intact_replicas(extent)
        ) or any(
            self.list_member_servers(stripe, "rack", lost_racks).count(set())
            <= stripe["parity_count"] for stripe in self.get_stripes(extent))

    def survives_cold_failures(self, stripe):
        """The failures are six servers, or two beside a zone, or beside a rack without zones."""
        replicas = [replica for member in stripe["members"]
                    for replica in self.select_intact_replicas(member)]
        key = "zone" if any(replica["zone"] for replica in replicas) else "rack"
        failures = [((), 6), *(((domain,), 2) for domain in {item[key] for item in replicas})]
        return all(
            count_max_absent_members(self.list_member_servers(stripe, key, domains), server_count)
            <= stripe["parity_count"] for domains, server_count in failures)

    def survives_servers(self, stripe, server_count):
        return (count_max_absent_members(self.list_member_servers(stripe), server_count)
                <= stripe["parity_count"])


def count_max_absent_members(member_servers, server_count):
    """Returns the most members that are absent after the loss of any `server_count` servers."""
    # Servers that hold one member each take at most one, so only shared ones need a search.
    counts = collections.Counter(itertools.chain(*member_servers))
    shared_servers = [server for server, count in counts.items() if count > 1]
    maximum = 0
    for shared_count in range(server_count + 1):
        for lost_servers in itertools.combinations(shared_servers, shared_count):
            remainders = [servers.difference(lost_servers) for servers in member_servers]
            costs = sorted(len(servers) for servers in remainders
                           if servers.isdisjoint(shared_servers))
            maximum = max(maximum, sum(
                total <= server_count - shared_count for total in itertools.accumulate(costs)))
    return maximum
