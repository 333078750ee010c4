# 200 concurrent uploads rewrote a few chunks (open)

**Found.** On 40 separate machines, 200 uploads abandoned up to 2 of 800 chunks, and stored under 0.01% of their bytes twice. Three of five
such chunks had a connection attempt that timed out, and one a disk that reported itself slow.

**Repeated on one machine.** 200 uploads of 3 MiB to ten servers with 100 Mbit/s links all succeeded, and abandoned three chunks, each for a
disk that reported itself slow; the servers shared one busy disk. 40 uploads of 9 MiB behind 70 Mbit/s uplinks abandoned none. Neither run
had a connection timeout, or left a chain for a slow link.

**What remains.** No fix was tried, and there is no test. Both causes are rules for leaving a faulty chain. Retrying a connection on the same
chain would delay every writer that meets a dead rack.
