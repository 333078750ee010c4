# Chunks held for a stopped master keep their space and can block a drain (open)

**Found by** a model that tested the deletion fixes. While a master is down, compacted chunks stay on disk even after `rm --purge` of their files, which
can fill the cluster. If all replicas of one are damaged, `drain` and `remove-server` are blocked and do not name the cause.

**Cause.** Since ed27bcc, the [hold for a master that is behind](member-holds-expire.md) does not expire.

**No fix was tried.** That commit stays, because the expiry lost data.

**Tests.** The expected failures `purge_frees_a_compacted_chunk_while_a_master_is_down` and `damaged_compacted_chunk_blocks_no_drain_while_a_master_is_down`.
