# A leader that only some clients reached stayed, and the others were refused

**Found by** a review of the leader's handover, and reproduced by a model that tested repair and failover
(`leader_unreachable_for_some_clients.py`).

**How it showed.** A client that reached four of five masters got exit status 75 after 45 s, while another ran `status` once a second.

**Cause.** Only the leader served mutations. It handed over only if no client reached it.

**Fix.** After 5 s without an answer from the leader that the followers name, a client wraps its requests in `Relay`. A follower of that leader
sends them on with the client's identity, and the leader charges them to the client's team. The script's `mkdir` now takes 6 s.

**Rejected.** Handing over whenever one client is cut off: two clients with different partitions would move the leadership for ever. Letting the
follower connect with the client's own key, which it can derive: that works with an older leader, but needs one connection for each key.
Relaying at once: in every failover the followers would hold the requests of all clients for a dead leader, and those would be in doubt.

**A regression of the first version.** A relayed request counted as reaching the leader, and not at the follower. One relaying mount then kept a
leader that clients of earlier releases could not reach, and a 0.2.0 leader never handed over. A model that tested the change found both
(`relay_suppresses_handover.py`). The request now counts at the follower; see `LeaderWithOnlyRelayedClientsHandsOver`.

**Cost.** Each new client process waits 5 s.

**Test.** Four tests of `RequestRelayTest` fail if the client never relays. The other two check that a client cannot name another caller or a
method of servers.
