# Repairing chunks that the state does not list (failed)

**Problem.** Two kinds of replicas are kept without a record in the chunk table, so nothing repairs or scrubs them: those that only a later backup needs
[after an older one was accepted](bugs/operator-4-acceptance-truncates-chunks.md) (N2), and those that 0.1.0 or 0.2.0 compacted [while a master was down](serving-levels-4-and-5.md) (N12).

**Attempt.** The commit "Prototype the repair of chunks that the state does not list" has one mechanism for both. The leader lists the disks, asks for the length and the stored CRC of each such replica,
verifies it, and copies the longest one until three racks have it. With 5 s between the three losses, the later backup and the recovery from the lagging master both returned the file on real processes (one run each).
The simulated tests of backups and restores passed too.

**Why it was removed.** Without the other state, the leader cannot tell what a replica is.

| Case | Result |
|---|---|
| A member of a cold stripe has one copy, like the last replica of a standard chunk | In simulation, the 18 replicas of one cold stripe became 54 after an older backup was accepted. A cluster that has converted data since the backup can thus fill up, and the stripe itself still cannot be decoded |
| A purged chunk of 0.2.0 looks like a compacted one | By the code, the loss of a rack with a master would copy purged data, which nobody needs, for as long as that master is down |
| No counter has these chunks | `wait-healthy` returned before the copies, so the test of N2 failed unless it slept. A true count needs a listing of every disk after each failover |

The first two harm clusters after one ordinary fault. The bugs need three lost replicas and a further restore, and N2 also `--discard-later-backup`.

**Other options.** Adding the chunks to the table would give them ordinary repair, but their slots can belong to other chunks of the accepted state. Remembering how many copies a chunk had at the acceptance
would spare cold data, but that count must outlast failovers, which means a second chunk table in the log.

**Wrong guesses.** A listing does not show that a replica exists: it comes from memory, so the first version missed files that had vanished. Both expected failures also read the file directly after the acceptance,
before moved replicas can have been found, so no fix could have passed them. They now wait for the cluster's health first, as the manual says.
