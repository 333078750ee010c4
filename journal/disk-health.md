# Finding damage that no read reports

## Problem

Reproductions against 0.1.0 showed that a replica counted as good whenever its verification ended without a result, and
that some stored bytes were never verified at all.

## Decisions

| Fault | Choice | Rejected |
|---|---|---|
| `open` or `fstat` keeps failing | The rule of bad sectors: seven failures while `identity` is readable mean damage | A list of errno values: file systems differ (ELOOP, EBADMSG, EUCLEAN, EIO) |
| A sector takes 7 s to fail | Retries end after 1 s, so a verdict takes three slow reads (21 s) instead of seven (49 s). It is queued as a finding, so it outlives the request. The sector is remembered for an hour, so repair and readers get DataLoss at once | Longer timeouts: no value covers a run of bad sectors |
| Open chunks | The scrubber verifies the committed prefix, whose length and CRC the log already has | Sealing by age, which interrupts writers |
| `fsck --deep` | Reopens the file and reloads the index, as the scrubber does | |
| Idle disk, `identity` | The probe also runs every two stall timeouts, and rewrites a damaged `identity` from memory | Recreating an absent `identity`: an emptied disk would look healthy |
| No inodes | Reported as no free space | |
| A disk damages what it stores | A score over the replicas that repair wrote: +1 if damaged, -1 if intact, unhealthy at 8 | A count of all damaged replicas: one burst of rot on many disks would evacuate them all, which is a repair storm |
| Master files | Verified with direct I/O every 10 minutes; damage triggers a snapshot from memory | Relying on the hourly checkpoint, which never reads what it wrote and reports nothing |
| Descriptor limit | Each of the two replica caches gets a quarter of it | Refusing to start |
| Disk replacement | The server tries to lock each configured path. That succeeds only if the path is another directory now | A new administration request |

The rejected options were reasoned about, not measured.

## Wrong guess

After the fix the slow-sector reproduction still failed, and a stuck repair was suspected. The replica had been copied to
another rack while its disk counted as stalled, and the old file was waiting for `gc.deletion_delay`.

## Found by the simulator

Seed 67 cut the power 0.3 s after a disk's first registration, with two flipped bits in its `identity`. The disk held replicas
but no leader stamp, so it could not get a new identity. The first listing now persists the stamp. Seed 854 did the same
before any registration; a disk without replicas now needs no stamp.

In seeds 141 and 287 a disk corrupted writes for some seconds and stayed unhealthy, which left two writable racks. That
is intended: such a disk passes every probe, so nothing shows that the cause has ended. The simulated operator now restarts
its server, as the manual requires; the checks are unchanged. Old damage then made the disk unhealthy again, so the score
counts only replicas that the running process wrote.

In seed 690 a failed seal dropped its record of a slow bad sector, so every repetition timed out and stalled the disk.

## The verdict and restarts

The verdict was first kept in memory, so any rolling restart returned a corrupting disk to service.

| Option, none measured | Result |
|---|---|
| A flag in the masters' disk record | Needs feature level 2 and a new administration request, and a reformatted or renamed disk loses it |
| A field of `identity` or `fence` | Stores the verdict in bytes that this disk damages, and 0.1.0 rewrites `fence` |
| An empty file, `quarantine` | Chosen. 0.1.0 ignores and keeps it, it moves with the disk, and `rm` clears it |

The server retries the file's creation every second. The simulated operator removes the file, and no longer restarts a server
whose disk has none.

## Remounts and large transfers

A disk that reappeared at its path counted as a clone of itself, and got a new id. Keeping the id alone would be wrong, because the
disk can have lost writes and the leader would see no change. The server therefore takes a new boot id, which leaders of both releases
treat as a restart. A disk that reappears at another path of the same running server still counts as a clone.

After a slow failure, bisecting a transfer of 8 MiB would wait for seven more failures, and reading it by sector takes up to 2,048 reads.
It is now read by 64 KiB block, and only the failing block by sector. That block's failure replaces the sector's first attempt, so the
verdict still takes three slow reads.

## Limits

A score below the limit is in memory, so a restart resets it. A replaced disk stays open until the next restart, hence the lazy
unmount. A damaged last log segment is dropped only after the next log write.

The simulated operator restarts a corrupting disk's server only once. In seed 200568 it took a slow bad sector for that fault and
restarted the server every 20 s, so the faults never ended. That seed also shows a limit of the product: a server needs about 21 s to
confirm such a sector, and forgets its progress at a restart.
