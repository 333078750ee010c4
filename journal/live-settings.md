# Settings that change without a restart

**Problem.** After a change of `trash.lifetime` in the topology, `init` asked for a restart of all 12,005 nodes, although only the five masters read it.

| Option | Verdict |
|---|---|
| Reload each master's file on SIGHUP | The masters can then disagree, and a failover to one with a shorter `trash.lifetime` purges files |
| Log the values, and let each master poll its state | A new leader could act on its file's value between applying the log and its next poll |
| Log the values, and apply them inside the state machine's apply and snapshot installation | Chosen |

The state stores keys and values as text and interprets neither, so a later release can add keys without a new level. The leader validates them before it proposes.
Components keep references to one settings object instead of copies. That hazard showed at once: a constructor received a temporary, and no leader stayed elected.

`session.timeout` and `chunk.size` are excluded because clients rely on the value that they were told, and the Paxos timers because the log cannot govern its own election.
`placement.scatter_width` is read once for each leader term. `init` now leaves the masters' settings out of the chunkservers' files, so those need a restart of the masters only.
