# Requests waited for tens of seconds on a server whose disks share a slower link

Request admission limited the pending requests of each disk. With twelve disks behind 1 Gbit/s, or on too few cores, their sum was many seconds of the real bottleneck,
so an overload gave admitted requests a p99 of 14 to 27 s, and refusals took as long. The overload tests had one disk for each server.

A server with several disks now also limits its requests as a whole. `ExcessIsRefusedIfOneLinkLimitsManyDisks` has a p99 of 45 s without that.
[Dense servers](../dense-servers.md#overload-of-the-link-or-the-processors) has the measurements.
