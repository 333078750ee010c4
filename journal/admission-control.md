# Admission control

## Problem

A server must bound its memory, refuse quickly, and keep one flooding team from taking or delaying the share of the
others. A decision must take constant time, since a master sees several 100,000 requests per second from 3,000 teams.

All figures are simulated (`src/rpc/admission_controller_test.cc`): 128 MiB of capacity, 1 MiB requests that are held for
100 ms, open-loop arrivals for 10 s. Throughput is a fraction of what the full capacity would carry.

## Where a request waits

Rejected without building: blocking the connection's reader until a request is admitted. Chunkservers forward the writes
of many teams over one connection, so a flood would delay the others, and the n-th pipelined request would be refused only
after n queue delays. Instead the prefix gets an immediate answer about memory, and only requests that are already
buffered wait, per team, for a handler slot. The cost is that order holds per team, not per connection.

Also rejected: letting one team fill the capacity and serving the others first when a request ends. A light team would
then wait for a completion, which on a slow disk takes longer than the 20 ms of the queue.

## The fairness rule

Four teams offer 10, 3, 1 and 0.1 times the capacity in writes. Max-min fairness gives 0.3, 0.3, 0.3 and 0.1.

| Rule | Direct writes | Forwarded writes |
|---|---|---|
| A. A team may hold 8 times the free capacity, 32 times if forwarded (commit 2f0e417) | .348 .286 .242 .095 | .548 .266 .164 .015 |
| B. Only the heaviest team leaves a reserve free: 1/8, or 1/16 if forwarded | .286 .275 .265 .096 | .332 .311 .271 .071 |
| C. As B, but each team leaves the reserve times r, its usage relative to the heaviest | .290 .261 .244 .099 | .344 .277 .240 .094 |
| D. As C with r² | .284 .265 .251 .098 | .330 .287 .251 .090 |
| E. As C with r⁴, and 1/8 for both (chosen) | .284 .270 .257 .097 | .284 .270 .257 .097 |

A is the dynamic threshold of shared-memory switches. I expected it to be fair, and it is for small packets. Here the free
capacity shrinks to about one request, and whoever arrives most often wins it. B lets the runners-up consume the reserve.
E costs a single team 12.5% of the limit, which is a memory bound and not the server's throughput. Beside a tenfold flood,
a team that offers 0.05 had no refusal and no delay.

## Replica chains

A write needs three admissions, and a server that admits it stores it even if a later one refuses. Three servers, each the
head of a third of the chains, at ten times their capacity:

| Rule | 1 team | 20 teams | 3,000 teams |
|---|---|---|---|
| E, forwarded and direct writes alike | .084 | .174 | .125 |
| Direct writes leave twice the fairness reserve | .741 | .578 | .125 |
| Direct writes leave a flat tenth more; forwarded ones of teams below a 25% share leave less (chosen) | .769 | .843 | .897 |

Without a priority, goodput collapses: new writes arrive far more often than forwarded ones and win the free memory. The
second rule fails with many teams because a light team leaves no reserve to double. The flat tenth is below the 1/8 that a
forwarded flood must leave, so that flood cannot exclude another team's direct requests.

## A saturated loop

If handlers are CPU-bound and connections are few, requests wait in socket buffers, where admission control cannot see
them. Reading them faster in order to refuse them would spend the CPU time that is already short. A reader instead takes
at most 32 KiB per turn, which isolates connections from each other, and the client refuses beyond 8,192 pending calls on
one connection. Measured later, this collapsed; client-backlog-limit.md has the figures and the fix.
