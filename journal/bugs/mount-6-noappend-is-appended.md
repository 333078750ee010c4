# A write with `RWF_NOAPPEND` was appended

**Found.** A model that tested the mount rewrote a header through an `O_APPEND` descriptor, and found it at the end of the file.

**Cause.** A request has only the flags of the descriptor, and the mount ignored the offset whenever they included `O_APPEND`.

**Fix.** Unless the offset is the only size that the kernel can have, the mount reads the flags of the caller's system call. If it cannot,
an offset that is no possible size gets `EINVAL`.

**Test.** `test_write_without_append_uses_its_offset`.

**Cost and limits.** Appends beside those of another client can cost an inspection. Without ptrace permission, a write at a size that the
file had moments ago is still appended.

**Failed attempts.** Writing at every offset outside the possible sizes was rejected: the kernel also lowers its size after a short page
read, and an append would then overwrite data.
