# Alert rules for rackfs. Scrape each cluster as one job whose name starts with "rackfs".
# Only the leader has current rackfs_cluster_* values, so those rules select it.
groups:
  - name: rackfs
    rules:
      - alert: RackfsChunksUnavailable
        expr: |
          max by (job) ((rackfs_cluster_lost_chunks > 0 or rackfs_cluster_unavailable_chunks > 0
              or (rackfs_cluster_assured_racks == 0 unless rackfs_cluster_recoverable_chunks > 0))
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Chunks have no good replica on a live server. Run `rackfs fsck`.

      - alert: RackfsChunksOnlyInParity
        expr: |
          max by (job) ((rackfs_cluster_recoverable_chunks > 0)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Chunks have lost all replicas, and are being decoded. Stop all maintenance.

      # New data always waits for its parity, so only a large and lasting backlog counts.
      - alert: RackfsParityBehind
        expr: |
          max by (job) ((rackfs_cluster_bytes_without_parity > 0.05 * rackfs_cluster_bytes_with_parity)
            and delta(rackfs_cluster_bytes_without_parity[1h]) >= 0
            and rackfs_cluster_parity_active == 1
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: Over 5% of the data has no parity, and that has not decreased for 2 hours.

      - alert: RackfsChunksInOneRack
        expr: |
          max by (job) ((rackfs_cluster_single_replica_chunks > 0
              or (rackfs_cluster_assured_racks == 1
                  unless rackfs_cluster_tolerated_server_failures >= 2))
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more failure can lose data. Stop all maintenance.

      # A cold stripe can be in this state during the restart of one rack.
      - alert: RackfsFailureDomainAtRisk
        expr: |
          max by (job) ((rackfs_cluster_tolerated_rack_failures == 0
              or rackfs_cluster_cold_crowded_stripes > 0)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some data does not survive the loss of a rack, or cold stripes are crowded.

      - alert: RackfsChunksUnderReplicated
        expr: |
          max by (job) ((rackfs_cluster_under_replicated_chunks > 0)
            and delta(rackfs_cluster_under_replicated_chunks[1h]) >= 0
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The under-replicated chunks have not decreased for 2 hours. See `rackfs status`.

      - alert: RackfsRepairRestricted
        expr: |
          max by (job) ((rackfs_cluster_repair_held == 1)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Many servers are silent, so only last replicas are copied.

      - alert: RackfsZoneDown
        expr: |
          max by (job) ((rackfs_cluster_down_zones > 0)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A zone is down. Its replicas are replaced only after liveness.zone_timeout or a drain.

      - alert: RackfsScrubOverdue
        expr: |
          max by (job) ((rackfs_cluster_scrub_age_seconds > rackfs_cluster_scrub_period_seconds)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some data is not known to be verified within scrub.period.

      - alert: RackfsBackupOverdue
        expr: |
          max by (job) ((rackfs_cluster_backup_age_seconds > 25 * 3600)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The masters have no backup of the last day. Run `rackfs master-state backup`.

      - alert: RackfsBackupChunksLost
        expr: |
          max by (job) ((rackfs_cluster_lost_backup_chunks > 0)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The latest backup may need lost chunks. Run `rackfs master-state backup`.

      - alert: RackfsClusterFrozen
        expr: |
          max by (job) ((rackfs_cluster_frozen == 1)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Changes are refused. See `rackfs status`.

      - alert: RackfsMastersUnconfirmed
        expr: |
          max by (job) ((rackfs_cluster_awaiting_server_quorum == 1)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Clients are refused. Start the chunkservers.

      - alert: RackfsNoLeader
        expr: max by (job) (rackfs_paxos_is_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The masters have no quorum, and no request is served.

      - alert: RackfsMasterUnavailable
        expr: |
          max by (job, master) (rackfs_cluster_nonvoting_master
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Master {{ $labels.master }} is unreachable or recovering.

      - alert: RackfsQuorumAtRisk
        expr: |
          max by (job) (((rackfs_cluster_voting_masters - 1) * 2 <= rackfs_cluster_masters)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: One more master failure stops the cluster.

      - alert: RackfsMasterNotVoting
        expr: rackfs_paxos_is_voting == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Master {{ $labels.instance }} is recovering, or its log disk fails.

      - alert: RackfsMasterDiverged
        expr: increase(rackfs_paxos_state_divergences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: The state of master {{ $labels.instance }} differed from that of the majority.

      - alert: RackfsMasterDigestConflict
        expr: max by (job) (rackfs_paxos_digest_conflict) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The states of two masters differ.

      - alert: RackfsMetadataBudgetLow
        expr: max by (job) (rackfs_metadata_used_bytes / rackfs_metadata_budget_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Metadata uses over 80% of its budget in the memory of the masters.

      - alert: RackfsDiskFailed
        expr: |
          max by (job, server, disk) (rackfs_cluster_fault{disk!="",state!="slow"}
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Disk {{ $labels.server }}:{{ $labels.disk }} is failed or unhealthy.

      - alert: RackfsChunkserverDead
        expr: |
          max by (job, server) (rackfs_cluster_fault{state="dead"}
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Chunkserver {{ $labels.server }} is dead.

      - alert: RackfsChunkserverSuspect
        expr: |
          max by (job, server) (max_over_time(rackfs_cluster_fault{state="suspect"}[10m])
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Chunkserver {{ $labels.server }} keeps falling silent or failing requests.

      - alert: RackfsWritesRefused
        expr: |
          max by (job) ((rackfs_cluster_writable_racks < 3 or rackfs_cluster_too_few_zones == 1)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Fewer than three racks, or only one of three or more zones, accept new chunks.

      # Free space is usable only on writable disks, and only as far as three racks have it. The
      # second condition is for release 0.1.0, which lacks available_file_bytes.
      - alert: RackfsCapacityLow
        expr: |
          max by (job) ((3 * rackfs_cluster_available_file_bytes
                < 0.15 * (3 * rackfs_cluster_available_file_bytes
                          + rackfs_cluster_capacity_bytes - rackfs_cluster_available_bytes)
              or rackfs_cluster_available_bytes < 0.15 * rackfs_cluster_capacity_bytes)
            and on (job, instance) rackfs_paxos_is_leader == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the usable space is free.

      - alert: RackfsSyncLagging
        expr: time() - rackfs_sync_source_time_seconds > 2 * rackfs_sync_interval_seconds + 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The mirror at {{ $labels.instance }} lacks changes that are over an hour old.

      - alert: RackfsProcessDown
        expr: up{job=~"rackfs.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape {{ $labels.instance }}.

      - alert: RackfsMastersNotScraped
        expr: >-
          count by (job) (up{job=~"rackfs.*"}) unless count by (job) (rackfs_paxos_is_leader)
          or absent(up{job=~"rackfs.*"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No master answers, so the other alerts cannot fire.
