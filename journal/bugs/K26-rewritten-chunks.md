# 200 concurrent uploads rewrote a few chunks

**Found.** On 40 separate machines, 200 uploads abandoned up to 2 of 800 chunks, and stored under 0.01% of their bytes twice. Three of five
such chunks had a connection attempt that timed out, and one a disk that reported itself slow.

**Repeated on one machine.** 200 uploads of 3 MiB to ten servers with 100 Mbit/s links all succeeded, and abandoned three chunks, each for a
disk that reported itself slow; the servers shared one busy disk. 40 uploads of 9 MiB behind 70 Mbit/s uplinks abandoned none. Neither run
had a connection timeout, or left a chain for a slow link.

**Cause.** While a server answers probes, an established connection may stall for 10 s. A handshake had 5 s, after which the writer left the chain and avoided the rack.

**Fix.** A handshake that times out is repeated once if a call that probes the server still waits for it. An earlier entry feared that this would delay the writers that meet
a dead rack. It does not, because their probes end those calls within about a second.

**Test.** `RepeatsAHandshakeThatTimesOutWhileItsServerAnswers`. The run on separate machines was not repeated, so the fix is shown only for the simulated cause.

**Cost and limits.** A server that answers probes and completes no handshake is left after 10 s instead of 5 s. A writer still leaves a disk that reports itself slow, and a
connection that stalls for 10 s, as it should. The latter is common with heavy loss: before this fix, with 5% of the packets lost in each direction, 200 uploads of 2 MiB
abandoned 170 chunks for it, and 11 of them timed out with a retryable error.
