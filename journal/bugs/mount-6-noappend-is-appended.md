# A write with `RWF_NOAPPEND` was appended

**Found.** A model that tested the mount rewrote a header through an `O_APPEND` descriptor, and found it at the end of the file.

**Cause.** A request has only the flags of the descriptor, and the mount ignored the offset whenever they included `O_APPEND`.

**Fix.** Unless the offset is the only size that the kernel can have, the mount reads the flags of the caller's system call. If it cannot,
it writes at an offset that the kernel cannot have had as its size, and refuses one that is only unlikely. The lower bound for that
counts short page reads, and rises only with probes and with appends, for which the kernel always waits.

**Test.** `test_write_without_append_uses_its_offset` and `test_write_without_append_needs_no_ptrace_permission`.

**Cost and limits.** Appends beside those of another client can cost an inspection. Without ptrace permission, a write at a size that the
file had moments ago is still appended, and one in a range that positional writes of this mount have just added gets `EINVAL`.

**Failed attempts.** Writing at every offset outside the possible sizes was rejected: the kernel also lowers its size after a short page
read, and does not raise it after every write, and an append would then overwrite data. The first fix therefore refused them all.
