# Certificate renewal and host addresses

## Certificates

0.3.0 read its certificate once. A renewal hook's SIGHUP ended the process with a status that systemd counts as clean, so the service stayed down.
No option was timed.

| Option | Outcome |
|---|---|
| Reload on SIGHUP only | Rejected: a mounted secret or a configuration manager replaces files without a signal |
| inotify | Rejected: renewals replace symbolic links and directories, and each layout needs other watches |
| Compare size and modification time | Rejected: a renewal has the same size, and copies can keep times |
| Compare the content of both files at each accepted connection | Chosen. It adds two small file reads to a TLS handshake, and SIGHUP can be ignored |

A renewal writes two files, so a connection can find a new certificate with the old key. An unusable pair therefore never replaces the context in use.

The first plan refused an expired certificate at every start. On a master or chunkserver it protects only metrics and the dashboard, so an
expiry that nobody noticed would have kept the whole cluster down after a power cut. Those nodes skip the date check at their start; the gateway does not.

OpenSSL refuses `SSL_key_update` while a partial write waits to be repeated, so the HTTPS server requests it directly after a successful write.

## Host addresses

The first address of a name got the whole deadline, and all heartbeats.

| Option | Outcome |
|---|---|
| Keep the order of `getaddrinfo` | Rejected: it ranks routes, and does not know that an address discards packets |
| Divide the deadline among the addresses | Rejected: each new connection would wait seconds |
| Start the next attempt after 200 ms or a failure, and keep the earlier ones running | Chosen |
| Send heartbeats to the address that last replied | Rejected: a wildcard socket can reply from another address than the one that it was sent to |
| Send heartbeats to every address | Chosen. Masters drop a repeated sequence number. A master with two reachable addresses verifies twice as many datagrams |
