# Deployment

## Problem

Only `rackfs cluster up` could write configuration, and only for loopback. A real cluster needs up to 12,000
consistent files, and a way to change them later without replacing the keys.

## Configuration

| Option | Result |
|---|---|
| Every node reads the whole topology | Not built. Each added host would change the file on all 12,000 machines |
| Generate one file for each node | Chosen. Adding a rack changes no existing file; replacing a master changes all, but needs no restart |

The previous output is the only state: `init` reads it to refuse a changed rack or cluster id and to name the nodes
that need a restart. Only the key and `client.toml` are synced, because the rest can be generated again. With 12,017
nodes on ext4 and a busy machine, one run each: 2.1 s for a new directory and 1.8 s for an unchanged one, at most
69 MB of memory.

A node that is given by name binds `0.0.0.0`, because Debian resolves a machine's own name to 127.0.1.1.

## Missing mounts

A master used to accept any empty directory. With a missing mount it would have filled the root file system, and
counted as the one empty disk that the group tolerates. Both roles now need a formatted directory. `--format` on the
server is wrong for a service unit, where it would apply at every start, so `rackfs format` is a separate command.

## Key rotation

A first design kept a list of secrets whose order an `activate` step swapped. Running that step twice and then
`retire` would silently have removed the new secret. The file now has a separate `next_secret`, so its content
determines the only valid next step.

## What the tests found

- A master that met a log command of a newer version skipped it and continued with a different state. Commands and
  chunk tokens had no version; both have one now. This came from reading each format, not from a failure.
- One master with a wrong key failed client commands that happened to reach it first. A call now fails only when a
  majority of the known masters refuses the handshake.
- A chunkserver with a wrong key logged nothing, because masters do not answer it. It now warns after 20 heartbeats.
- With TLS, on links of 400 Mbit/s for hosts and 600 Mbit/s for racks, adding a rack, draining another, replacing the
  leader and restarting every node gave no client error. The highest share of background traffic on a link in one
  second, from nftables counters, was 23.1%, 23.4% and 23.4% in three runs.

## Linking

Executables link Abseil and Protobuf statically, which took `ldd` from 45 lines to 14 (start-up times are in
`local-cluster-launcher.md`). The cost is a rebuild for each security update of those two. The client library is
shared and keeps the shared Abseil, because `absl::Status` crosses its interface.
