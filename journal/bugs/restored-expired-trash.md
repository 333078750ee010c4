# The manual omitted expired trash from the losses of a restore

**Found by** a model that tested the operator's tools. A trash entry expired between the backup and the restore. Afterwards, `fsck` listed it as lost, and
`wait-healthy` and `drain` failed.

**Cause.** The lost history had deleted its chunks, and a restore suspends expiry for one lifetime. No promised data was lost.

**Fix.** The manual names the case and `trash purge`. The behavior is unchanged, so there is no test.
