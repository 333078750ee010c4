"""Injects episodes of overlapping faults into a local cluster.

An episode stays inside the fault model. It loses at most one rack, damages at most one chunkserver
disk and one master disk, and impairs at most two masters unless it cuts all power. The next episode
begins when the cluster reports full redundancy. A zone is lost without other damage to standard
data. Further disks lose only replicas that parity protects, because clients keep writing others.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import archive
from .client import Client
from .disk_audit import read_replicas
from .local_cluster import DEAD_TIMEOUT_SECONDS, run_program
from .recorder import HEALTH_TIMEOUT_SECONDS, is_healthy, wait_until
from .slow_faults import SLOW_FAULTS
from .workloads import FAULTY_MOUNT_GROUP_ID, get_status

CLOCK_OFFSETS_SECONDS = (120, 7200, 30 * 86400)
CORRUPTED_REPLICA_COUNT = 20
SLOW_FAULT_SECONDS = 20
# The default chunkserver.disk_reserve of these disks is about half of the last value.
FREE_BYTES_OF_FULL_DISKS = (0, 20 << 20, 220 << 20)


@contextlib.contextmanager
def drop_packets(table_name, group_ids, rules):
    """Packets get their group id as a mark. `rules` apply on receipt, so senders see no error."""
    marks = "; ".join(f"meta skgid {group_id} meta mark set {group_id}" for group_id in group_ids)
    run_program("nft", "-f", "-", input=f"""table ip {table_name} {{
        chain sent {{ type filter hook output priority 0; {marks}; }}
        chain received {{ type filter hook input priority 0; {rules}; }}
    }}""")
    yield
    run_program("nft", "delete", "table", "ip", table_name)


def has_complete_stripes(status):
    return status["cold"]["min_margin"] is None and status["cold"]["crowded_stripes"] == 0


def list_archive_paths(chunks):
    """Omits the wide files, whose writes the checks of objects do not know."""
    return sorted({chunk["path"] for chunk in chunks if "/archive/" in chunk["path"]})


class FaultInjector:
    def __init__(self, environment, cluster, history):
        self._environment = environment
        self._cluster = cluster
        self._history = history
        self._random = random.Random(environment.seed)
        self._client = Client(environment, "degraded")
        self._leader_name = None
        self._slow_kinds = itertools.cycle(SLOW_FAULTS)
        # The time, node and replica paths of corruption that the scrubber may not have found yet.
        self._corruption = None

    def inject_faults(self, deadline):
        with ThreadPoolExecutor(1) as pool:
            mount_faults = pool.submit(self._run_mount_faults, deadline)
            self._run_episodes(deadline)
        mount_faults.result()

    def _run_mount_faults(self, deadline):
        """The durations are below a delegation's lifetime, above it, and above the session's."""
        generator = random.Random(f"{self._environment.seed}/mount")
        faults = itertools.product((0.5, 3, 14), (self._pause_mount, self._partition_mount))
        for duration_seconds, inject_fault in itertools.cycle(faults):
            time.sleep(generator.uniform(1, 5))
            if time.monotonic() >= deadline:
                break
            with inject_fault():
                time.sleep(duration_seconds)

    def _run_episodes(self, deadline):
        episodes = (
            self._run_cluster_power_cut, self._run_rack_loss, self._run_leader_faults,
            self._run_node_faults, self._run_disk_replacement, self._run_leader_faults,
            self._run_rack_power_cut, self._run_holder_destruction, self._run_full_disks,
            self._run_slow_server, self._run_slow_server)
        if self._cluster.layout.has_cold_class:
            episodes = (self._run_holder_destruction, self._run_conversion_fault,
                        self._run_domain_destruction, self._run_conversion_fault,
                        self._run_cold_destruction, *episodes)
        if self._cluster.layout.zone_count:
            episodes = (self._run_zone_outage, *episodes)
        self._sleep_between(2, 4)
        while time.monotonic() < deadline:
            for episode in episodes:
                if time.monotonic() < deadline and self._wait_for_recovery():
                    episode()
            episodes = self._random.sample(episodes, len(episodes))
        self._wait_for_recovery()
        self._verify_scrub()

    def destroy_rack(self):
        """Removes a rack and its data for good, and waits for the repair."""
        rack = self._random.choice(self._cluster.racks)
        nodes = self._cluster.select_nodes(rack=rack)
        with self._record_fault("rack_destruction", nodes):
            self._cluster.kill_nodes(nodes)
            for node in nodes:
                self._cluster.erase_disk(node)
            self._wait_for_rack_repair(rack)
            self._wait_for_repair("cold stripes", has_complete_stripes)

    def _wait_for_recovery(self):
        self._cluster.record_exits(self._cluster.nodes)
        self._cluster.start_nodes(self._cluster.nodes)
        self._sleep_between(2, 3)
        return self._wait_for_repair("all nodes run", lambda status: (
            status["chunkservers"]["dead"] == 0
            and all(item["is_reachable"] and item["is_recovered"] for item in status["masters"])))

    # Episodes.

    def _run_cluster_power_cut(self):
        """Restarts without one rack, and with an old or empty disk for each role."""
        self._verify_scrub()
        lost_rack = self._random.choice(self._cluster.racks)
        others = [node for node in self._cluster.nodes if node.rack != lost_rack]
        victims = [self._random.choice([node for node in others if node.role == role])
                   for role in ("master", "chunkserver")]
        for node in victims:
            self._copy_disk(node)
        self._sleep_between(2, 6)
        with self._record_fault("rack_loss", self._cluster.select_nodes(rack=lost_rack)):
            with self._record_fault("cluster_power_cut", self._cluster.nodes, is_outage=True):
                self._cluster.cut_power(self._cluster.racks)
                for node in victims:
                    self._replace_disk(node)
                self._sleep_between(0, 12)
                self._cluster.start_nodes(others)
            self._sleep_between(8, 20)
            self._cluster.start_nodes(self._cluster.nodes)

    def _run_rack_loss(self):
        """Keeps a rack off until repair ends, while a source disk rots and another node fails."""
        self._verify_scrub()
        rack = self._random.choice(self._cluster.racks)
        others = [node for node in self._cluster.nodes if node.rack != rack]
        with self._cut_rack_power(rack):
            time.sleep(DEAD_TIMEOUT_SECONDS - 1)
            self._corrupt_replicas(
                self._random.choice([node for node in others if node.role == "chunkserver"]))
            with self._choose_fault(self._random.choice(others)):
                self._sleep_between(2, 5)
            self._wait_for_rack_repair(rack)

    def _run_disk_replacement(self):
        """Rolls back the leader and a chunkserver while another master lacks recent entries."""
        self._verify_scrub()
        leader = self._get_leader()
        victims = [leader, self._random.choice(self._cluster.select_nodes(role="chunkserver"))]
        follower = self._random.choice(
            [node for node in self._cluster.select_nodes(role="master") if node is not leader])
        for node in victims:
            self._copy_disk(node)
        with self._choose_fault(follower):
            self._sleep_between(2, 6)
            for node in victims:
                with self._kill_node(node):
                    self._replace_disk(node)
            self._sleep_between(0, 6)

    def _run_rack_power_cut(self):
        rack = self._random.choice(
            (self._get_leader().rack, self._random.choice(self._cluster.racks)))
        other = self._random.choice([node for node in self._cluster.nodes if node.rack != rack])
        with self._choose_fault(other):
            self._sleep_between(0, 2)
            with self._cut_rack_power(rack):
                self._sleep_between(1, 12)

    def _run_leader_faults(self):
        """Impairs the leader for longer than a failover may take, and then its successor."""
        first = self._get_leader()
        with self._choose_fault(first):
            self._sleep_between(1, 18)
            second = self._get_leader()
            with contextlib.nullcontext() if second is first else self._choose_fault(second):
                self._sleep_between(1, 18)

    def _run_node_faults(self):
        master = self._random.choice(self._cluster.select_nodes(role="master"))
        servers = self._cluster.select_nodes(role="chunkserver")
        with contextlib.ExitStack() as stack:
            stack.enter_context(self._drain_server(self._random.choice(servers)))
            stack.enter_context(self._shift_clock(self._get_leader()))
            stack.enter_context(self._shift_clock(self._random.choice(servers)))
            for node in (*self._random.sample(servers, 2), master):
                self._sleep_between(0, 4)
                stack.enter_context(self._choose_fault(node))
            self._sleep_between(2, 12)

    def _run_zone_outage(self):
        """Outlasts a failover and the dead timeout, without another fault."""
        self._wait_for_stripes()
        racks = self._choose_domain()
        nodes = self._select_rack_nodes(racks)
        with self._record_fault("zone_outage", nodes):
            if self._random.random() < 0.5:
                self._cluster.cut_power(racks)
                self._sleep_between(22, 30)
                self._cluster.start_nodes(nodes)
            else:
                with self._partition_nodes(nodes):
                    self._sleep_between(22, 30)

    def _run_domain_destruction(self):
        """After a cluster power cut, a zone or rack is empty, and two servers lack cold chunks."""
        if not self._wait_for_stripes():
            return
        nodes = self._select_rack_nodes(self._choose_domain())
        others = [node for node in self._cluster.nodes if node not in nodes]
        chunks = self._locate_cold_chunks()
        victims = self._choose_holders(others, chunks, 2)
        with self._record_fault("domain_destruction", nodes):
            with self._record_fault("cluster_power_cut", self._cluster.nodes, is_outage=True):
                self._cluster.cut_power(self._cluster.racks)
                self._delete_replicas(victims, chunks)
                self._cluster.start_nodes(others)
            for node in nodes:
                self._cluster.erase_disk(node)
            self._sleep_between(8, 20)
            self._cluster.start_nodes(nodes)
        self._wait_for_stripes()

    def _run_cold_destruction(self):
        if self._wait_for_stripes() and (chunks := self._locate_cold_chunks()):
            self._destroy_replicas(
                "cold_destruction", self._choose_holders(self._cluster.nodes, chunks, 6), chunks)

    def _run_holder_destruction(self):
        """Deletes all three replicas of a chunk that has parity."""
        if not self._wait_for_stripes():
            return
        chunks = self._locate_chunks("archive/standard", replica_count=3)
        status = get_status(self._environment)
        if chunks and status and (status["parity"]["tolerated_server_failures"] or 0) >= 3:
            holders = self._choose_holders(self._cluster.nodes, [self._random.choice(chunks)], 3)
            self._destroy_replicas("holder_destruction", holders, chunks)

    def _run_conversion_fault(self):
        """Lets conversions advance, and interrupts them with a failover or a cluster power cut."""
        seconds = self._random.uniform(8, 20)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._environment.run_as_administrator(
                "wait-healthy", "--encoded", hang_timeout_seconds=seconds)
        if self._random.random() < 0.5:
            with self._choose_fault(self._get_leader()):
                self._sleep_between(1, 4)
        else:
            with self._record_fault("cluster_power_cut", self._cluster.nodes, is_outage=True):
                self._cluster.cut_power(self._cluster.racks)
                self._cluster.start_nodes(self._cluster.nodes)

    def _run_full_disks(self):
        """Fills the disks of a zone or rack, including those of its masters."""
        racks = self._choose_domain()
        free_bytes = self._random.choice(FREE_BYTES_OF_FULL_DISKS)
        fillers = [self._cluster.directory / rack / "filler" for rack in racks]
        other = self._random.choice(self._cluster.select_nodes(role="chunkserver"))
        with self._record_fault("full_disks", self._select_rack_nodes(racks), free=free_bytes):
            for filler in fillers:
                # The allocation can fail at its end, because the nodes write meanwhile.
                with filler.open("wb") as file, contextlib.suppress(OSError):
                    size = shutil.disk_usage(filler).free - free_bytes
                    os.posix_fallocate(file.fileno(), 0, size)
            with self._pause_node(other):
                self._sleep_between(8, 16)
            for filler in fillers:
                filler.unlink()
                run_program("sync", "--file-system", filler.parent)

    def _run_slow_server(self):
        """Without another fault, reads files that the server holds, and writes new ones."""
        if not self._wait_for_stripes():
            return
        chunks = self._locate_chunks("archive/standard", replica_count=3)
        chunks += self._locate_cold_chunks()
        servers = self._cluster.select_nodes(role="chunkserver")
        (node,) = self._choose_holders(servers, chunks, 1) or self._random.sample(servers, 1)
        paths = list_archive_paths(chunk for chunk in chunks if node.name in chunk["servers"])
        kind = next(self._slow_kinds)
        with self._record_fault(kind, [node], is_slow=True), SLOW_FAULTS[kind](node):
            deadline = time.monotonic() + SLOW_FAULT_SECONDS
            while time.monotonic() < deadline:
                new_path = f"{self._client.root}/object/{self._client.create_token()}"
                self._client.execute("object", "create", new_path, 8 << 20, group=new_path)
                for path in (new_path, *self._random.sample(paths, min(2, len(paths)))):
                    self._client.execute("object", "read", path, group=path)
                self._client.execute("object", "purge", new_path, group=new_path)
                time.sleep(0.5)

    # Faults. Each context manager removes its fault on exit.

    def _choose_fault(self, node):
        faults = (self._kill_node, self._pause_node, self._partition_node, self._partition_node)
        return self._random.choice(faults)(node)

    @contextlib.contextmanager
    def _record_fault(self, kind, nodes, **fields):
        start = time.monotonic()
        yield
        self._history.write_event(
            "fault", kind=kind, start=start, nodes=[node.name for node in nodes],
            affects_masters=any(node.role == "master" for node in nodes), **fields)

    @contextlib.contextmanager
    def _cut_rack_power(self, rack):
        nodes = self._cluster.select_nodes(rack=rack)
        with self._record_fault("rack_power_cut", nodes):
            self._cluster.cut_power([rack])
            yield
            self._cluster.start_nodes(nodes)

    @contextlib.contextmanager
    def _kill_node(self, node):
        with self._record_fault("kill", [node]):
            self._cluster.kill_nodes([node])
            yield
            self._cluster.start_nodes([node])

    @contextlib.contextmanager
    def _pause_node(self, node):
        with self._record_fault("pause", [node]):
            node.process.send_signal(signal.SIGSTOP)
            yield
            node.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _partition_node(self, node):
        ports = ", ".join(str(other.port) for other in self._cluster.nodes)
        inbound_from_servers = f"meta mark != 0 th dport {node.port} drop"
        kind, rules = self._random.choice((
            ("partition_outbound", f"meta mark {node.group_id} drop"),
            ("partition_inbound", f"th dport {node.port} drop"),
            ("partition_inbound_from_servers", inbound_from_servers),
            # Clients still reach the node, so a deposed leader can give them stale answers.
            ("partition_from_servers",
             f"{inbound_from_servers}; meta mark {node.group_id} th dport {{ {ports} }} drop"),
        ))
        group_ids = [other.group_id for other in self._cluster.nodes]
        with self._record_fault(kind, [node]), drop_packets(node.name, group_ids, rules):
            yield

    def _partition_nodes(self, nodes):
        """`nodes` still reach each other, but neither other nodes nor clients."""
        group_ids = ", ".join(str(node.group_id) for node in nodes)
        ports = ", ".join(str(node.port) for node in nodes)
        other_ports = ", ".join(str(node.port) for node in self._cluster.nodes if node not in nodes)
        return drop_packets("zone", [node.group_id for node in nodes], (
            f"meta mark {{ {group_ids} }} th dport {{ {other_ports} }} drop; "
            f"meta mark != {{ {group_ids} }} th dport {{ {ports} }} drop"))

    @contextlib.contextmanager
    def _pause_mount(self):
        with self._record_fault("mount_pause", []):
            self._environment.faulty_mount_process.send_signal(signal.SIGSTOP)
            yield
            self._environment.faulty_mount_process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _partition_mount(self):
        rules = f"meta mark {FAULTY_MOUNT_GROUP_ID} drop"
        with (self._record_fault("mount_partition", []),
              drop_packets("faulty_mount", [FAULTY_MOUNT_GROUP_ID], rules)):
            yield

    @contextlib.contextmanager
    def _shift_clock(self, node):
        seconds = self._random.choice(CLOCK_OFFSETS_SECONDS) * self._random.choice((1, -1))
        # A clock jump is no excuse for a death or a delay, so it lists no impaired node.
        with self._record_fault("clock_jump", [], node=node.name, seconds=seconds):
            self._cluster.set_clock_offset(node, seconds)
            yield
            self._cluster.set_clock_offset(node, 0)

    @contextlib.contextmanager
    def _drain_server(self, node):
        def run_drain(*options):
            return self._environment.run_as_administrator(
                "drain", node.name, *options, hang_timeout_seconds=HEALTH_TIMEOUT_SECONDS)

        with self._record_fault("drain", [], node=node.name), ThreadPoolExecutor(1) as pool:
            pool.submit(run_drain)
            yield
            if not wait_until(lambda: run_drain("--cancel").returncode == 0, 60):
                raise RuntimeError(f"cannot cancel the drain of node={node.name}")

    def _copy_disk(self, node):
        with self._pause_node(node):
            time.sleep(0.2)
            run_program("cp", "-a", node.data_directory, self._cluster.directory / node.role)

    def _replace_disk(self, node):
        """Gives the stopped `node` an empty disk, or the copy that _copy_disk() made."""
        copy = self._cluster.directory / node.role
        kind = self._random.choice(("old", "old", "empty"))
        with self._record_fault(f"{kind}_{node.role}_disk", [node]):
            if kind == "empty":
                self._cluster.erase_disk(node)
            else:
                shutil.rmtree(node.data_directory)
                run_program("cp", "-a", copy, node.data_directory)
            run_program("sync", "--file-system", node.data_directory)
        shutil.rmtree(copy)

    def _destroy_replicas(self, kind, nodes, chunks):
        """Reads affected files while the servers are down, and restarts those without `chunks`."""
        names = {node.name for node in nodes}
        paths = list_archive_paths(chunk for chunk in chunks if chunk["servers"] <= names)
        with self._record_fault(kind, nodes):
            self._cluster.kill_nodes(nodes)
            self._delete_replicas(nodes, chunks)
            for path in paths[:3]:
                self._client.execute("object", "read", path, group=path, preferred="library")
            self._sleep_between(0, 3)
            self._cluster.start_nodes(nodes)
        self._wait_for_stripes()

    def _delete_replicas(self, nodes, chunks):
        paths = {path for node in nodes for chunk in chunks
                 for path in node.data_directory.glob(f"replicas/{chunk['chunk_id']}.*")}
        for path in paths:
            path.unlink()
        for node in nodes:
            run_program("sync", "--file-system", node.data_directory)
        self._history.write_event("deleted_replicas", paths=sorted(map(str, paths)))

    def _corrupt_replicas(self, node):
        """Flips one bit in each of several replica files."""
        paths = sorted(node.data_directory.glob("replicas/*.sealed"))
        paths = self._random.sample(paths, min(len(paths), CORRUPTED_REPLICA_COUNT))
        with self._record_fault("bit_flips", [], paths=list(map(str, paths))):
            for path in paths:
                with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                    offset = self._random.randrange(os.fstat(file.fileno()).st_size)
                    byte = os.pread(file.fileno(), 1, offset)[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)
                    os.fsync(file.fileno())
        self._corruption = (time.monotonic(), node, set(map(str, paths)))

    # Observation.

    def _verify_scrub(self):
        """Waits for the end of the last corruption, so that damage stays within the fault model."""
        if self._corruption is None:
            return
        start, node, paths = self._corruption
        self._corruption = None

        def find_damaged_paths():
            time.sleep(2)
            return [replica["path"] for replica in read_replicas(self._cluster, node)
                    if replica["path"] in paths and not replica["is_intact"]]

        # One period for detection, and one for repair and deletion while the node has no fault.
        wait_until(lambda: not find_damaged_paths(), 2 * self._cluster.scrub_period_seconds)
        self._history.write_event("scrub", start=start, damaged_paths=find_damaged_paths())
        self._wait_for_recovery()

    def _wait_for_stripes(self):
        """Returns whether `wait-healthy`, which covers the members of stripes, has succeeded."""
        self._verify_scrub()
        start = time.monotonic()
        process = self._environment.run_as_administrator(
            "wait-healthy", "--for", "1s", timeout_ms=HEALTH_TIMEOUT_SECONDS * 1000,
            hang_timeout_seconds=10 * HEALTH_TIMEOUT_SECONDS)
        self._history.write_event(
            "repair", start=start, cause="wait-healthy", is_complete=process.returncode == 0,
            message=process.stderr.decode())
        return process.returncode == 0

    def _locate_chunks(self, directory, replica_count):
        """Returns the chunks with `replica_count` replicas of the files that have parity."""
        chunks = []
        for path in archive.list_files(self._environment, directory):
            fsck, layout = (self._environment.run_as_administrator(command, "--json", path)
                            for command in ("fsck", "locate"))
            if fsck.returncode or layout.returncode or json.loads(
                    fsck.stdout)["bytes_without_parity"]:
                continue
            chunks += [
                {"path": path, "chunk_id": extent["chunk_id"],
                 "servers": {replica["server"] for replica in extent["replicas"]}}
                for extent in json.loads(layout.stdout) if len(extent["replicas"]) == replica_count]
        return chunks

    def _locate_cold_chunks(self):
        return [chunk for directory in ("archive/cold", "archive/converted", "wide")
                for chunk in self._locate_chunks(directory, replica_count=1)]

    def _choose_holders(self, nodes, chunks, count):
        holders = [node for node in nodes if any(node.name in chunk["servers"] for chunk in chunks)]
        return self._random.sample(holders, min(count, len(holders)))

    def _choose_domain(self):
        """Returns the racks of one zone, or one rack if there are no zones."""
        node = self._random.choice((self._get_leader(), self._random.choice(self._cluster.nodes)))
        if node.zone is None:
            return [node.rack]
        return sorted({other.rack for other in self._cluster.select_nodes(zone=node.zone)})

    def _select_rack_nodes(self, racks):
        return [node for node in self._cluster.nodes if node.rack in racks]

    def _wait_for_rack_repair(self, rack):
        self._wait_for_repair("rack loss", lambda status: all(
            server["state"] == "dead" for server in status["servers"] if server["rack"] == rack))

    def _wait_for_repair(self, cause, predicate):
        start = time.monotonic()
        status = None

        def is_repaired():
            nonlocal status
            status = get_status(self._environment)
            return is_healthy(status) and predicate(status)

        is_complete = wait_until(is_repaired, HEALTH_TIMEOUT_SECONDS)
        self._history.write_event(
            "repair", start=start, cause=cause, is_complete=is_complete,
            status=None if is_complete else status)
        return is_complete

    def _get_leader(self):
        """Returns the last known leader if none answers."""
        if status := get_status(self._environment):
            self._leader_name = status["leader"]
        leaders = self._cluster.select_nodes(name=self._leader_name)
        return (leaders or self._cluster.select_nodes(role="master"))[0]

    def _sleep_between(self, minimum_seconds, maximum_seconds):
        time.sleep(self._random.uniform(minimum_seconds, maximum_seconds))
