# Leader handover and flapping servers

## Problem

With only the leader's UDP port blocked, writes failed indefinitely although four other masters heard every chunkserver. Paxos
judges a leader only by its routes to other masters. Separately, a rack whose outages were each shorter than the dead timeout was
never repaired. Only the chosen options below were built; the others were rejected by reasoning.

## Handover

| Option | Verdict |
|---|---|
| Step down when most servers are silent | A real mass outage would rotate the leadership for ever |
| Compare the silences that masters already exchange | Misses a leader that hears but cannot call, and a new cluster, whose server table is empty |
| A fixed threshold of servers | One rack is a third of one cluster and 0.25% of another |
| All masters probe one sample; the advantage is integrated over time | Chosen |

A handover is taken to cost 2 s of service, so it happens once the peer would have given that much more: after 2 s if the leader
uses no server, and after 800 s for one rack of 400. The cost doubles with each handover. The successor is selected by making the
other masters abstain for four election timeouts, which reuses the existing "must not lead" flag and leaves Paxos unchanged. If the
successor fails at that moment, the failover takes that much longer.

With the leader's heartbeats dropped at time 0, a `put` started at 5 s had succeeded at 6 s (two runs, overloaded machine).

Limit: a leader that some clients reach and others do not stays. Nothing shows that a peer would reach more of them.

## Flapping

| Option | Verdict |
|---|---|
| Keep the history in the leader's term | A flapping rack with a master ends the term at each return |
| Refuse a flapping server's registration | It may hold a last replica |
| Drain it | After three network outages of the whole cluster, no disk would be writable |
| Each master keeps a balance of outages minus uptime, which shortens the dead timeout | Chosen |

Death alone is not enough, because a trim keeps the oldest replicas and would remove the replacements at each return. It now
removes those of the flapping server. With a dead timeout of 12 s and outages of 10 s, the rack is repaired in its third outage. A
server that is up more than half of the time is never treated as flapping.
