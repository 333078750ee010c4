# Beside clients, the leader registered 240 servers a second

**Found** by the model that ran 12,000 real chunkservers: after a restart at 60,000 operations/s, all were live after 50 s.

**Cause.** Background tasks got 0.1 ms of each turn of the event loop, however long that was. A work queue started eight runs in several such turns, and 64 registrations ran at once.
The deferred walks of the redundancy tracker paused outside the queue, so all their steps counted as continuations and preceded the replies of the chunkservers, which waited for 300 ms.

**Fix.** The queue gets a fifth of a long turn, a slice starts 64 runs, 256 servers register at once, and the walks take their place in the queue.
[The decision](../placement-after-a-restart.md#registration) has the measurements.

**Cost.** While background tasks are waiting, they take up to a fifth of a saturated loop from the clients.

**Test.** `BackgroundQueueTest.TasksGetAFifthOfABusyLoop`. The other changes only affect the speed, which the scenario `registration` of `bench/scale` measures.
