# A disk that returns `EIO` outlasts a short dead timeout (open)

**Found by** a run of a further workload with a short `liveness.dead_timeout`.

**Cause.** The chunkserver declares a disk failed after twelve of its stall timeouts, and does not know the dead timeout. With the defaults, that is 60 s against five minutes.

**Remains.** The heartbeat's reply would have to carry the dead timeout. In simulation, the repair ends after six dead timeouts of 10 s (`disk_with_errors_is_replaced_after_a_short_dead_timeout`).
