# A server that accepted no connection stayed live

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** With its TCP port blocked, a chunkserver stayed live in `status` and `wait-healthy` for 36 s, until the leader happened to send it a request.

**Cause.** Heartbeats are datagrams, and only failed requests made such a server suspect. An idle server gets few requests.

**Fix.** The leader fetches the registration of each server every 10 s, and again soon after a failed request.

**Test.** `ControlTest.IdleServerThatAcceptsNoConnectionIsSuspect`.

**Cost.** At most ten requests a second while none fails. With more than 100 servers a round therefore takes longer, 20 minutes for 12,000.
