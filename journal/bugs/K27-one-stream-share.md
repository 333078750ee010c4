# A team with one stream gets less than an equal share (open)

**Found.** A simulation of the write credits: beside seven teams with nine streams each on six spinning disks, a team with one stream got
39% of an equal share in 10 s (`team_with_one_stream_gets_an_equal_share`). Over 40 s it gets 52%.

**Cause.** Each server divides itself equally between the teams, but one stream uses three servers at a time, and a trace showed it on
only two chains, which are placed independently and so mostly overlap. With three servers instead of six, the same stream got 93% over 60 s.

**Tried.** Its credits waited for about a second each, so a team whose demand was below a half or three quarters of the mean was allowed to
exceed the server's capacity by an eighth. That gave 47 and 56% over 40 s, and was dropped.

A second attempt changed only the client of that team. These are percentages of an equal share over 10 s, one run each:

| | From 8 s | From 20 s |
|---|---|---|
| Unchanged | 42 | 54 |
| It opens further chains although its servers are congested | 44 | 54 |
| It also allocates up to 25 chunks for each, and keeps the one that overlaps least | 60 | 71 |

The last still misses the test's 70%, and wastes allocations. Neither was adopted.

**What remains.** A stream would have to spread over disjoint chains on a congested cluster. Allocation can only avoid disks, and the leader
takes avoided disks for slow ones, so that needs a new placement rule. It was not built. Three chains use at most nine servers, so on a larger cluster no placement gives one stream an equal share.

**Later.** Without a fix aimed at it, six servers gave 69 to 115% in 24 schedules, so the test passed. The cause remains: 15 servers give 24 to 33% in eight schedules, and the test now has that many.
