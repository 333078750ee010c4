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
