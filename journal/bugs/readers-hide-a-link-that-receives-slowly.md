# Readers hid a link that received slowly

**Found by** a model that tested the [link checks](../link-checks.md). No release has them.

**How it showed.** A server received 5 Mbit/s from its peers while it sent about 30 MB/s to readers on a link of 1 Gbit/s. A `put` of 48 MiB took over 30 s, and `status` named nothing.

**Cause.** An eighth of the bandwidth in either direction made a link busy, and the leader measures no busy link.

**Fix.** A link that only sends is busy for the leader only from half of its bandwidth on, or with a backlog. The slowest of ten uploads then took 3.5 s, also with all incoming traffic at 15 Mbit/s.

**Test.** `LinkLoadMonitorTest` covers the rule. A simulated cluster did not show the bug, because its reader did not keep that server busy.

**Remains.** A link that is that busy in one direction is not measured in the other, because each echo uses both.
