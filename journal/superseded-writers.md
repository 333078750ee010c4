# Superseded writers

## Problem

A resumable `put` wrote to its staging file by id. A repetition of the command got the same id and published the file under
it, so the first process, once continued, overwrote acknowledged bytes: 246 of 268 MB in an independent test. No simulated
seed could find this, because transfers blocked threads and started at 64 MiB, and the audit's files had at most 12 MiB.

## Options

| Option | Result |
|---|---|
| A generation number in each commit to a staging file | My first choice, not built. It needs a logged field, a new writer call and the same check in four other mutations. It cannot fence 0.1.0 clients except by refusing all of their staged uploads, and does nothing at feature level 1 |
| One key for each attempt, which takes over the others by concatenation | Not built. Works with 0.1.0 masters, but protects neither old clients nor other users of staging keys |
| No resumption at level 1 | Not built. The client would have to learn the level, and a 2 TB upload would start over |
| A new file id on resumption and publication (level 2) | Chosen. Every request already names the id, so the log refuses all requests of an earlier writer of any version |
| Publication by concatenating one version (any level) | Chosen for the client. The lookup that precedes it also finds lost ranges, which are written again |

At level 1, two uploads can still write to one staging file. The publisher reads the version first and checks the
fingerprint of the source afterwards, so every byte of that version was read from the unchanged source.

## Two 0.1.0 uploads at level 1

After the publication, the commits of the first upload equal those of `rackfs write`, so a leader cannot refuse them. Refusing the
publication would stop every 0.1.0 upload of 256 MiB or more. A new leader instead logs the concatenation that a new client would
have sent, which 0.1.0 masters apply too. A batch cannot hold a concatenation, so it is logged first under the same sequence number,
and the batch gets its result from the session.

Two cases stay open until the level is raised or the clients are upgraded:

- A 0.1.0 leader logs the publication unchanged.
- The source changes after the repetition's last check of it, and the first upload commits those bytes before the publication
  arrives. No single command of level 1 gives a resumed file a new id, and the 0.1.0 request names no version.

## Other paths

- Each attempt at an S3 part has its own staging file, whose id is never published.
- A compaction names the extents that it replaces, and chunk ids are never reused. It needed no change.
- A download renamed its partial file by path. If a user deleted the file of a suspended download and started another,
  the first published the incomplete file of the second. It now compares the inodes just before the rename; the two system
  calls are not atomic. Where `flock` is unsupported, it uses a private name and cannot resume.

## Simulation

Running transfers on the client's loop with offloaded local I/O would add two thread handoffs to each local call. Instead
the same coroutines run on an executor that blocks, so production keeps its threads. Neither design was timed.

With both fixes reverted, 46 of seeds 1 to 200 fail, the first being seed 3. Only one of them reports wrong bytes, because a
stale commit usually rewrites the same bytes. The others fail the comparison of the file's version with the acknowledged
one, which my first workload lacked. The workload also found that a stream which was aborted just before its publication
returned NotFound instead of a retryable error.
