# Scrubbing beside a repair, and its emulation in the benchmark

## Problem

In the main job, each disk scrubbed 25 MB/s throughout the repair, although a pass may yield. The benchmark shortened `scrub.period`
to 900 s to give 7 GB the work of a full disk. That left a pass 34 s of allowed lag, after two poll intervals of 56 s, for 150 s of
copying. A pass is paced by the fraction of the inventory, so its rate also grew with the appended and repaired replicas.

## Options

| Option | Verdict |
|---|---|
| Another period, or larger files | Cannot work. With five racks, the period for 17 MB/s and the repair time both grow with the inventory, and the repair takes about a quarter of the period |
| Many tiny chunks that fill the schedule | Not built: the repair would have to copy them, with seeks |
| The benchmark pauses scrubbing at the cut | Not built: it would assume the behavior that it should measure |
| Pace every disk by its capacity | Not built: nearly empty disks would be reread continuously by default |
| **A setting `scrub.min_rate`, under the real period** | Chosen. It changes only the length of a pass. Yielding is the same code with or without it |

The benchmark thus has the slack of the 400-rack cluster, whose repair takes under an hour. Five racks of full disks would repair for
two days, and scrub again after 12 hours.

The rate was first 17 MB/s, which understated the load: passes take 80% of the period, so a full disk is read at 21 MB/s.

## Faults that this exposed

| Fault | Evidence | Fix |
|---|---|---|
| A pass could lag by half of its slack, and a repair that outlasts it delays the next pass too | A simulated seven-day period reported an age of 7.1 days | 3/8 of the slack |
| A poll between two tasks of a disk started 20 s of catching up | 7.2 and 7.5 MB/s per disk over a whole repair, where the 25 s before it explain 2.5 | Yield until four polls have found no task |
| A running batch overlapped the start of the repair | 7.4 MiB/s in its first 30 s, and a p99 of 2.4 s at 520 MB/s | Shorter batches, and none while a rack is silent |

`ScrubPacingTest` advances the wall clocks by an hour for each poll. With the default period and a repair that lasts all seven days,
the reported age exceeds six days and stays below seven.

With the setting alone (commit cc3b3a9), one run each on a machine shared by three runs had a degraded p99 of 825 ms at 350 MB/s
and 1,244 ms at 420. Before, 300 MB/s missed the limit. [Group commit](group-commit.md) has the later figures.
