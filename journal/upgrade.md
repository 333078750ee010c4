# Raising the feature level

Release 0.2.0 changes the log commands and the snapshot, and 12,000 machines cannot restart at once. The options below were
compared by reasoning; none was timed.

| Question | Rejected | Chosen |
|---|---|---|
| Who raises the level | The leader, after the last server's upgrade: that would end the option to return at the moment the new release first runs everywhere | The administrator |
| Evidence for a master | Its cached liveness view, which can precede a return to 0.1.0 | A new request to every member |
| Evidence for a chunkserver | A current heartbeat from each: in a large fleet some server is always down | The last heartbeat of its registered boot, of any age. A server that the leader has never heard must be started or removed |
| An old chunkserver that starts later | Dropping its heartbeats, which looks like a network fault | The registrar refuses the boot and logs the cause |

The check and the logged command are not atomic, so an old boot can be registered between them. The server monitor therefore
also rejects the heartbeats of a registered boot that lacks the level.

## Fields that a 0.1.0 leader logs without knowing them

Checking the level at each use of a new field was not enough, because the releases differed while parsing: a new member of a oneof
replaces an earlier one, a malformed new message invalidates the command, and so does a `rack` that is not UTF-8. At level 1, the
fields of level 2 are now removed from the encoded command before it is parsed. The leader's refusal uses the same list, and a test
counts the remaining fields against those of 0.1.0. Discarding all unknown fields was rejected, because 0.1.0 copies some messages
into its state whole. The second pass over each command ends when the level is raised.

## Tests

- `test_stored_cluster.py` opens a 34 kB archive that 0.1.0 wrote. The masters' addresses are part of their state, so the archive
  has a loopback address of its own, and a file lock serializes its users. Wrong guess: a backup does not store a snapshot on the
  masters, so the generator lowers `paxos.snapshot_log_size`.
- `test_upgrade.py` runs both binaries. With a snapshot for each 8 KiB of log, the masters' own comparison of digests checks that
  the versions agree. Its first version restarted another rack while the refused chunkserver was still suspect, and `wait-healthy`
  correctly failed; the test now upgrades that server first.
