# Team removal, read-only keys and repeated backups

## Read-only keys

A set of read-only ids in each team was the first idea. It forgets that a key was read-only once the key is revoked,
while the state machine returns a session's recorded results before it authenticates. Those results can hold a new key
or write tokens. So the property is a bit of the key id, which the handshake authenticates, and a session belongs
either to the read-only keys of a team or to its other keys.

The request is a new operation. A 0.1.0 leader would ignore a new field of `CreateAccessKey` and issue a key that can write.

The administrator has no read-only keys: its queries return the secrets of other keys.

## Removal

Moving a team's files to the trash or to the administrator was rejected: one mistyped name would start the expiry of
petabytes, and the work is unbounded. Removal requires an empty directory, an empty trash and no uploads. The id is never
reused, because chunks and sessions may still refer to it, so removed teams count toward the limit of 100,000.

## Backups

The export already wrote a temporary file and renamed it, so deleting the check for an existing file looked sufficient.
That would have let a scheduled run replace the only good backup with the state of emptied masters, a mistyped path
replace any file, and two runs share the temporary file. A backup now takes a lock, and replaces only a backup of the same
cluster whose log index is not higher.
