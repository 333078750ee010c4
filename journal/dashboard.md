# Metrics endpoint and dashboard

## Problem

Every master must serve a page behind the administrator's key, without sending that key in clear, and without
adding HTTP or threads to the deterministic protocol code.

## Options

Only the chosen options were built; the others were rejected on reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Source of the status | A client inside each master process, which polls the leader with the server key | Reading the controller directly: followers have no status, and the HTTP threads would have to post to the event loop |
| Authentication | Basic, only over HTTPS or from the master's own host | HTTP Digest: no library among our dependencies, and an active attacker can replace the page. WebCrypto signatures: the API exists only on HTTPS and localhost, where Basic is already safe. A loopback-only listener: Prometheus needs the same port |
| History | One hour of samples in the memory of every master | The leader only: the history would vanish in the failure that the operator wants to see |
| Plots | 50 lines of SVG | A chart library, embedded: a build step and a larger binary for three line plots |

## Measurements

An idle local cluster of 15 nodes on a heavily loaded machine, 60 s, one scrape per 15 s, one run: a chunkserver
used 0.20% of a core and peaked at 19.0 MiB; the leader used 1.7% and 21.3 MiB. The cost of sampling at 12,000
servers was not measured.

## What reading the output found

- The busiest teams showed 0.8 MB/s of reads while the chunkservers served 16.7 MB/s: the leader counted only
  the queries that it answered itself. Followers now report their counts, and the same load shows 15.1 MB/s.
- A failed disk did not appear in `rackfs status`. The first fix warned forever after a replacement, because
  the record of the old disk remains.
- A repair without a writable rack showed "about 0s", and a frozen cluster showed "idle".
- The audit log was unbounded, lived in the directory that recovery empties, and omitted refused administration
  requests.
- Starting the HTTP listener first replaced the message about a locked data directory with "Address already in
  use". It now starts last, so a master has no metrics while it loads its snapshot.
