# `recover` asks the chunkservers about an uncommitted suffix

**Problem.** `master-state recover` applied the survivor's whole log. If the cluster had continued without
that master, the log could end with entries that were never chosen. Six simulated scenarios then had an
unreadable file or applied a refused rename.

**Options.**

1. Keep the bytes that such entries could need. This was `UnchosenCommits`. It covered only removed chunks
   without committed bytes, failed those six scenarios, and kept orphans while any master was down.
2. Always truncate to the stored commit index. That corrects the six, but loses the last acknowledged
   commands when all masters stop together, which is the usual case.
3. Decide by the chunkservers' stamps. Chosen. A later ballot proves that the cluster continued, and its
   absence from a server quorum shows that no later leader reached one.

**What the first design missed.**

- A restore has a greater ballot too, but says nothing about the old group, and its stamps overwrite the
  evidence. Discarding would lose acknowledged commands when an operator repeats a recovery from a better
  survivor. Such a server counts as unknown, as does a formatted one.
- A new leader answers before any chunkserver has its stamp. The scenario of the refused rename destroyed
  the other masters at the instant of the refusal, and still failed. The surviving disks then equal those of
  a history in which the rename was acknowledged. The test now lets two seconds pass. Closing the window
  would make every failover wait for a server quorum; that was not built.
- Nothing can be asked while the chunkservers are stopped, hence `--uncommitted`.

**Consequences.** Idle masters of every group size store their commit index, at the cost of one log record
after each burst. Truncation can undo a compaction, so its sources stay until every master's *stored* commit
index covers it. An outdated survivor also loses its last 250 ms, even if those entries were chosen.

**Not built.** A new leader's stamp could name the ballot and index of the last entry that it has adopted. `recover` could then keep exactly the chosen part of the suffix.
That changes the stamp on the chunkservers' disks, and does not help before the stamp has reached one.
