# Journal

Each entry records one design decision or series of measurements: the problem, the options, their numbers and the wrong guesses.
An entry describes the code as it was at the time, and a later one may replace its design. The manual in `docs/` describes the
current product.

[`bugs/`](bugs/) has one file for each bug that was fixed or attempted after release 0.2.0: who found it, its cause, the fix and its test.

## Measurements and reviews

- [Where the time goes with 12,000 chunkservers](where-the-time-goes.md)
- [The main job on separate machines, before and after the work on its limits](fleet-runs.md), and [its tables](fleet-tables.md)
- [The benchmark of the main job](main-job-benchmark.md)
- [Single transfers, popular files and overload in the main job](main-job-scenarios.md)
- [The main job on 100 machines](hundred-machines.md)
- [Hardware that nobody tuned for](untuned-hardware.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [What the first fixes after 0.4.0 cost](cost-of-the-first-fixes.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [The seeks of the main job, and why it stays below 600 MB/s](main-job-seeks.md)
- [Figures that the manual no longer has](earlier-figures.md)
- [Baseline](baseline.md)
- [Performance runs of 0.1.0](performance-0.1.0.md)
- [What limits each missed speed target](speed-limits.md)
- [Scale runs](scale-runs.md)
- [Runs on real machines](real-machines.md)
- [The independent audit](audit.md)
- [Audit results of 0.1.0](audit-results-0.1.0.md)
- [Whole-cluster simulation: what it checks, and whether it can fail](simulation.md)
- [Checking margins in the simulator](simulating-margins.md)
- [Reproducible fuzzing in CTest](reproducible-fuzzing.md)
- [The duration of CI and of builds](ci-duration.md)
- [The reproductions of earlier bugs, and the package, on 0.4.0](regression-scripts.md)
- [Reviews](reviews.md)
- [Review of the tests that changed after 0.4.0](changed-tests-0.5.0.md)
- [Where the manual narrows a promise](promises-and-manual.md)

## Consensus and masters

- [Elections adopt a whole log, and a restart is an election](paxos-restart-rule.md)
- [Four masters in four racks, six in three, and three wait](master-group-sizes.md)
- [`recover` asks the chunkservers about an uncommitted suffix](uncommitted-suffix.md)
- [Repairing chunks that the state does not list](retained-chunks.md)
- [One check decides every replica deletion](deletion-check.md)
- [A server quorum confirms started masters](server-quorum.md)
- [No service below feature level 3](serving-only-level-3.md)
- [Settings that change without a restart](live-settings.md)
- [Log records have a checksum per sector and are written into zeroed space](paxos-log-format.md)
- [The quorum check of a read](master-read-votes.md)
- [Batching the requests of masters](master-batching.md)
- [The request path of the masters at 12,000 chunkservers](master-request-path.md)
- [The background work of a master at 12,000 chunkservers](master-background-work.md)
- [Reconciliation, scrubbing and stalls with 43,200 disks](large-fleet-control.md)
- [Loading the namespace on all cores](parallel-load.md)
- [Starting a full-size master](master-start-time.md)
- [Wear of the masters' disks](master-disk-wear.md)
- [Tens of thousands of clients](many-clients.md)
- [Leader handover and flapping servers](leader-handover.md)
- [Feature level 5, and the end of service at level 3](serving-levels-4-and-5.md)

## Metadata

- [Chunk table: slots, byte reference counts and logged repair tasks](chunk-table.md)
- [Extents in shared segments, and the cost of a stat](extent-segments.md)
- [The memory of a small file](small-inodes.md)
- [Keys that cannot destroy data, and read-only snapshots](restricted-keys.md)
- [Queries on several cores, and `fsck`](query-threads.md)
- [Tree snapshots and recursive deletes without stalls](tree-snapshots.md)
- [Keeping one team from exhausting the masters](metadata-budget.md)
- [Compaction as a client of the write path](compaction.md)

## Placement and repair

- [Chunkservers send only heartbeats; the leader pulls the rest](leader-pulls.md)
- [Deciding when a replica stops counting](chunkserver-state.md)
- [How the log stores stripes](stripe-table.md)
- [Parity above the three copies](parity.md)
- [Reading many stripes from spinning disks](stripe-read-ahead.md)
- [Planning the cold class](cold-class.md)
- [Dropping and restoring copies](single-copies.md)
- [Degraded reads and rebuilds of cold chunks](cold-data-path.md)
- [Zones, and one redundancy policy](zones.md)
- [Placement of stripes, and active copysets](stripe-placement.md)
- [The concurrency of encoding](encoding-concurrency.md)
- [Placement and registration after a restart](placement-after-a-restart.md)
- [Copysets without stored state](placement.md)
- [The scatter width, and the growth of copysets](durability.md)
- [Scheduling repairs](repair-scheduling.md)
- [Repair without idle time](repair-handover.md)
- [Pacing repairs at the chunkserver](repair-pacing.md)
- [Repair on links that clients saturate](repair-on-congested-links.md)
- [Repair on FIFO links without help from the network](repair-on-fifo-links.md)
- [The rate of the clients' limit beside a repair](client-limit-rate.md)
- [Short repairs at the full count, and the margin of the plan](repair-plan-size.md)
- [The main job on oversubscribed uplinks](oversubscribed-uplinks.md)
- [Salvaging intact data](salvage.md)
- [One rule for leaving a stripe](stripe-release.md)

## Chunkservers and disks

- [Replica format](replica-format.md)
- [Refusing an overload that many clients cause together](request-admission.md)
- [Admission by bytes](admission-by-bytes.md)
- [One estimate of a chunkserver's bandwidth](bandwidth-estimate.md)
- [A block cache, and temporary copies of popular files](popular-files.md)
- [Dense servers](dense-servers.md)
- [The cost of the file system's journal](file-system-journal.md)
- [Chain against client fan-out, and the frame size](replication-topology.md)
- [Disk interface: threads, direct I/O and preallocation](disk-interface.md)
- [Finding damage that no read reports](disk-health.md)
- [Many streams on a spinning disk](spinning-disks.md)
- [One scheduler for a disk](disk-scheduler.md)
- [Few seeks for an append](few-seeks.md)
- [Group commit in rounds](group-commit.md)
- [Scrubbing beside a repair, and its emulation in the benchmark](scrub-pacing.md)
- [Background transfers that amortize a seek](background-transfers.md)

## Flow control

- [Admission control](admission-control.md)
- [Fair shares between teams, and the backlog of a failover](team-fair-queue.md)
- [Credits from the masters](master-credits.md)
- [Refusing overload in the client](client-backlog-limit.md)
- [When a writer leaves a replica chain](client-write-timeouts.md)
- [Appends on shaped links](shaped-writes.md)
- [Detecting a silently dead peer](silent-peers.md)
- [Finding a slow link from the leader](link-checks.md)
- [Leaving a slow source](slow-sources.md)
- [Hedging reads and leaving slow chains](hedging.md)
- [Replica choice for hot files](hot-files.md)
- [Write credits](write-credits.md)
- [Choosing replicas and copysets by expected wait](load-aware-choice.md)

## Client

- [One stream through the client](client-data-path.md)
- [Small operations through the blocking API](client-small-operations.md)
- [Parallel transfers of one file with bounded memory](client-parallel-transfers.md)
- [put and get](local-transfers.md)
- [Repeated tree copies, holes and digests](tree-updates.md)
- [How many disks one transfer uses](wide-transfers.md)
- [Where the time of a single write goes](single-writes.md)
- [What a mirror needs from the masters](mirroring.md)
- [Superseded writers](superseded-writers.md)
- [Which files a mirror owns, and when it publishes](mirror-ownership-and-publication.md)
- [Recovering a tree from a `--no-purge` key](tree-recovery.md)

## Gateways

- [S3 gateway: threads, hashing and ETags](s3-gateway.md)
- [Mount: threads, upcalls and round trips](mount-request-path.md)
- [Mount: `sendfile`, `splice` and the page cache](mount-page-cache.md)
- [Mount: asynchronous I/O](mount-asynchronous-io.md)
- [Mount: round trips for each small file](mount-round-trips.md)
- [Throughput of the mount and the S3 gateway](gateway-throughput.md)
- [Mount: read delegations](mount-delegations.md)
- [Mount: answers that Linux gives alone](mount-kernel-limits.md)
- [Mount: `..` after a remote move](mount-parent-traversal.md)
- [Mount: interleaved writes and rewrites in place](mount-access-patterns.md)

## Runtime

- [Coroutine type: `rackfs::Task` instead of `asio::awaitable`](coroutine-type.md)
- [The event loop: epoll, polling and congestion control](event-loop.md)
- [Buffers on huge pages](buffer-pool.md)
- [Socket copies on the loop or on threads](socket-threads.md)
- [Connection threads and connection setup](connection-threads.md)
- [TLS records outside OpenSSL](tls-records.md)

## Operations

- [Deployment](deployment.md)
- [Certificate renewal and host addresses](certificate-renewal.md)
- [Running the manual](manual-commands.md)
- [Raising the feature level](upgrade.md)
- [Local cluster launcher](local-cluster-launcher.md)
- [Metrics endpoint and dashboard](dashboard.md)
- [Reports that are never better than the disks](true-reports.md)
- [Team removal, read-only keys and repeated backups](team-lifecycle.md)
- [One computation of what the data survives](safety-census.md)
