# Reports that are never better than the disks

## Problem

With every chunkserver stopped, `status` said "Data is safe" until the dead timeout. Chunks with no live rack were counted only
as under-replicated, and chunks that the leader had not walked yet were assumed to lack one rack at most.

## Decision

`unavailable` counts the first kind. For the second, an exact answer needs a walk of up to 450 million replicas, so the status
carries a bound: the worst known chunk, plus one for each rack with unwalked faulty disks. The first version counted a half-walked
rack twice, which would have shown one rack loss as a risk of data loss. The bound is now also limited by the number of faulty racks.

`wait-healthy` could have waited for the suspect timeout, but that makes every call slow. The leader instead reports the age of its
oldest observation, and the command waits until all nodes have been heard after the required period of health.

The alert on under-replicated chunks fired after two hours, which the repair of a full disk can exceed. It now requires that their
number is not decreasing.

## Checks

The audit stops one rack after another and compares each status with the disks. Version 0.1.0 fails 2 of its 4 stages.

The simulator compares four times a second. With the count of unavailable chunks reverted, it first found nothing in 400 seeds: no
fault stopped three racks for long enough while a leader ran. With an outage of all chunkservers added, 4 of 100 seeds fail.

The checker itself raised two kinds of false alarm, both from sampling. A server can run entirely between two samples, so its sent
bytes now count as running. A replica can return and vanish again while no leader is observed, so such a gap resets the timers.
