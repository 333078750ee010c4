# Small operations through the blocking API

## Problem

32 threads with a client each got 36,000 stats per second, and a 4 KiB range read took 0.7 ms. In a profile of small files the
top entries were `finish_task_switch` (23%), `_raw_spin_unlock_irqrestore` (10%) and `_raw_spin_unlock_irq` (5%), all of them
sleeps and wakeups; no function of the client had 1%. A blocking call woke the loop thread and was woken by it. The round
trips were already minimal: one chain write and one commit for a small file, and one lookup and one fetch to read it.

## Options

1. **Polling** in the loop thread, which the runtime now does (`event-loop.md`). It helps only while cores are idle.
2. **The waiting thread runs the loop** (chosen).
3. **Run the loop when an operation starts.** Not built: callbacks would run inside any call of the application, and
   nothing would receive the reply of an operation for which nobody waits.

The difficulty of option 2 is a thread that stops waiting. Waking the own thread after every wait would undo the gain, so that
thread checks every 4 ms, and the loop is lent only to a thread whose last eight waits followed each other within 50 µs.

Four alternating runs of `bench stream` on tmpfs, both with polling, on 16 cores of a shared machine (load average 82) at
real-time priority. CPU time is that of the client process.

| | Own thread | Lent loop |
|---|---|---|
| 4 KiB range read p50, µs | 140, 92, 103, 118 | 78, 83, 77, 75 |
| Its CPU µs per operation | 190, 132, 144, 160 | 90, 92, 89, 86 |
| Stats per s, 32 clients | 99,005, 48,688, 49,232, 52,343 | 63,253, 76,312, 67,399, 71,436 |
| Creates per s | 21,435, 26,656, 28,423, 23,263 | 24,593, 22,416, 27,758, 27,627 |
| CPU µs per create or stat | 137, 206, 193, 207 | 74, 87, 78, 78 |
| Voluntary context switches per create or stat | 2.2, 3.0, 3.0, 3.0 | 1.3, 1.3, 1.3, 1.2 |

The CPU time halves. The median stat rate gains 37%, although the best single run is of the old design. Creates wait for
the log and do not change. An earlier comparison of rates alone showed nothing but the noise of the machine.

## Small files of one client

Each concurrent file leased a chunk of its own, and so cost three syncs. `SmallFileWriter` now packs the files that arrive
while two frames are in flight into the next frame. Every commit of a batch states the same chunk length, so the masters
accept them in any order, and one refused file does not affect the others. No format changed. `local-transfers.md` has the
figures. 32 separate clients gain nothing from this: on the disk they remain limited by 96 concurrent syncs.
