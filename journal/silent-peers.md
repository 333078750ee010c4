# Detecting a silently dead peer

## Problem

After a power cut a TCP connection stays open and swallows requests. It must be replaced, but a server that is only slow
looks the same, and closing a connection makes the outcome of every call on it unknown.

## Options

These were compared by reasoning and by simulated tests (`src/rpc/rpc_client_test.cc`), not by measurement.

| Option | Drawback |
|---|---|
| Close when a call times out and nothing has arrived | A short timeout fails the long calls beside it |
| Send a ping after a timeout, and close without an answer | On a slow link the ping waits behind megabytes of payload |
| `TCP_USER_TIMEOUT` | It sees only the peer's kernel, and the simulator would not exercise it |
| Retire the connection (chosen) | A slow server costs up to one extra connection per second and lane |

A call that expires after 1 s of silence retires its connection. New calls connect again, unsent calls fail with
`kNotSent`, and sent calls keep waiting on the old connection, which closes after the last of them. A wrong verdict then
harms no call. While the peer stays dead, later calls fail during connection setup and so are known not to have run.

## Closing an idle connection

My first design let the closing frame mean that no pending call had been executed. That would have made safety depend on
clocks, because a server drops a reply that has expired by its own clock while the client may still wait for it. The frame
carries the last accepted call id instead, as HTTP/2's GOAWAY does.

## Reads and forwarded writes: a ping after all

At 0.1.0 a read's failover delay and timeout were multiples of a latency estimate. On saturated links the reader's own
read-ahead raised that estimate to seconds, so a read waited out its 60 s on a silent server beside two live replicas. The same
timeouts failed a read on a 3 Mbit/s link that was delivering data all the time.

| Option | Result |
|---|---|
| Cap the failover delay at a few seconds | Not built: under load every read would be sent three times |
| Probe on the control lane, as writers do | Not built: it needs a handshake through the congested link, and says nothing about a stale data connection |
| Ping on the data connection, and count every received byte as an answer (chosen) | 32 readers, 400 ms queues, one rack stopped: no failed read, longest gap 6.5 s (one run on a busy machine) |

My objection in the first table was half wrong. A ping does wait behind payload, but payload that arrives is itself the answer.
`TCP_INFO` supplies the byte counters, so the data path counts nothing. Acknowledged bytes count only while the ping is behind
unsent data, because the kernel of a stopped process keeps acknowledging small requests. The ping is a call of method 0, which
0.1.0 answers too.

A read outlives its deadline while its connection delivers payloads. On the 3 Mbit/s link a 10 MiB read now succeeds, but hedges
made the link carry 30.7 MB for it.

A server that only other chunkservers cannot reach made writes stall for a 3 s timeout that blamed the whole chain. With the
ping on forwarded frames, the longest of 100 writes took 1.6 s. My first test still failed (7.6 s): with a partition in both
directions, that server as the head of a chain blames its healthy successors one after another. The client now also avoids the
rest of such a chain briefly, and the leader acts only on reports from two racks.

Writers had their own probe on the control lane, which compared the three servers' answers. On 1 MB/s links the handshake of that
probe queued behind data, and a write failed with "does not answer" while every link was delivering. The ping replaces that probe.

## Lossy links

On 20 separate one-core machines in five racks (200 Mbit/s, 30 MiB/s disks, default timeouts), 48 `put`s and 321 `cat`s of 320 MiB
all succeeded through a silent rack loss and its repair. But the files had 3,095 chunks instead of 96. The clients' logs showed that
600 ms was too short there: the links dropped segments, and two retransmission timeouts of 260 ms and more look like silence. Neither
the simulated network nor shaped links on one machine had shown that.

A connection that has lost segments, and was acknowledged afterwards, now gets eight times as long. One run each, of 40 uploads for
45 s on the 16 surviving machines:

| | Chunks abandoned for a "silent" server, for each client machine |
|---|---|
| Before | 330 to 365 |
| After | About 15 to 40; the count covers only the most frequent messages |

Most of the rest were requests that had not been sent, probably because a handshake took over 1.2 s. Each one also makes the client
release its other chunks on those disks, 64 to 77 in that run, so uploads on such links still abandon chunks without a fault. The cost
of the change is that a lossy connection needs 5 s to name a server that really is silent. The stall timeout can end the wait earlier.

## Probes on separate connections

The allowance for loss failed both ways: false alarms remained, and a silent rack cost appends up to 6.2 s in the main job. Any signal
on the data connection shares its retransmission timer.

| Option | Verdict |
|---|---|
| UDP echoes | Not built. 0.1.0 servers and filtered networks would need the old mechanism beside it, and echoes pass where only TCP is blocked |
| A standing control connection | Not built: one lost segment makes it back off too |
| A new TCP connection every 50 ms while a ping is overdue or a handshake is pending (chosen) | Losses are independent, every release answers, and it tests the port and protocol of the data |

A probe connects, closes its sending side, and waits until the server closes. The kernel of a stopped process completes the handshake
but does not close. Ten probes without an answer, plus two round trips, name a server after 0.8 s. While it answers, its connection may
stall for 10 s. The ping stays, because it is cheaper and finds a connection that a rebooted server has forgotten. The probes replace the
factor of eight, the readers' doubled timeouts and the fixed connect timeout.

Detection was only half of the wait. A client knows few disks of the silent rack, and the leader suspects them only after 3 s, so the
next chunk often had that rack again. The leader now avoids servers that have missed a heartbeat. With one server in each rack that
was not enough: the client also avoids the rest of the failed chain, too few racks remained, and placement then ignored all avoidance.

At 85% of the roofline, the longest wait at the cut is now [1.3 to 1.6 s](oversubscribed-uplinks.md#results): 0.7 s of detection, or 1.1 s
on a new connection, and the repeated append. While the leader waited for two heartbeats, two runs had 2.1 and 2.7 s.
