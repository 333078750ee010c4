# Planning the cold class

**Problem.** Three copies with parity take 3.1 times the data. A stripe of one-copy chunks takes 1.5, but the leader must know which chunks may be reduced, group them so that
deletions leave little behind, and find distinct servers for 18 members in a cluster that may have 20. Unless a figure says otherwise, the options were compared by calculation.

## Where the class is stored

| Option | Judgment |
|---|---|
| A field of every inode | A small file must stay at 160 bytes |
| A table by directory id | Snapshots, the trash and the release of inodes would each have to maintain it |
| **Four bytes of padding in the rare fields** | No inode grows, and a tree snapshot copies the rule with the inode |
| A class for each S3 object | One header of a backup tool would drop copies without anyone's decision. The header is accepted, and has no effect |

The age counts from the change time. `put` and `sync` preserve modification times, so by those a file of today would be converted at once.

## Which chunks are cold

Summing the referenced bytes below the cold directories would visit only those. It fails twice: files share segments without adding references, and a rename during the
walk counts a file twice. So the scan visits every inode by slot. With its pauses, a billion files, chunks and their stripes take about 70 minutes. It never runs in a cluster without a rule.

## The code

The rule is m ≥ c + 2 for c members in a rack or zone, with one spare rack. RS(10,4) and RS(6,3) lose more data than three copies in a power cut of 1% of the servers, so m is at least 6.
For zones, m ≥ z + 1 would equal three copies and give 1.62 instead of 1.8 in three zones. A zone's outage would then leave no slack for the member that checks a degraded read.
Dead servers count until they expire: otherwise the stripes made during the outage of one of ten racks would survive two racks instead of three, for good.

## File order or placement

The first design kept several open stripes and gave each chunk to one in which a replica fits. But new chunks go to few server sets, so it would scatter a file over stripes just
when that matters. A move costs one transfer in the 29 of a stripe, so a chunk joins the next stripe wherever it is. Only a replacement takes no chunk that needs a move: its other members have one copy already.

## Sparse stripes

| Option | Judgment |
|---|---|
| Merge two stripes | Six and six single copies on 30 servers avoid each other in one case of five, before the limit for racks |
| Move single copies until they fit | A move must keep the limits of the old and the new stripe, which have 2 free positions of 20 |
| Only encode narrower | Deleting a third of all files would end at 1.75 |
| Always restore three copies and plan again | Simplest, but 4.4 instead of 2.4 transfers for each survivor, and the space returns only after the next backup |
| **Fill with new chunks; otherwise restore the emptiest** | Chosen |

A draft also regrouped narrow stripes without vacancies. It could loop: without that stripe the team is below the threshold, so its chunks form the same stripe again.

Simulated with 60 files of four chunks on ten racks of three servers, counting the replica files after the conversions had ended. One run each:

| After | Space |
|---|---|
| The conversion | 1.50 |
| Purging and rewriting every file in random order | 1.56 |
| The same, with each successor written 40 s before the purge | 1.60 |
| Purging a random half | 1.50 |

## Space during a conversion

Copies stay until the next backup, so an unlimited encoder would fill a nearly full cluster with parity, which is when its owner wants the cold class. The parity of unreduced stripes is therefore limited to an eighth of the writable space.

Replacements in a completely full cluster were to use the disks' reserve, as compaction does. But the default reserve is 256 MiB, of which compaction may take half, and the encoder stages six parity members of that size. It is not built.

## Rate

Simulated on ten racks of three servers, with bandwidths and chunks scaled down, and the results scaled up. The small chunks distort read-ahead, so only the order is meaningful.

| Reservations | Disks limit, MB/s | Uplinks limit |
|---|---|---|
| As for standard stripes | 87 | 51 |
| Waiting requests hold no rate | 94 | 68 |
| 0.4 jobs for each server instead of 1 | 70 | 53 |
| A request takes at most 40% of its narrowest resource | 83 | 70 |
| A request starts with 5% instead of 30% | 68 | 53 |

A lone job ran 1.28 times as long as its bytes at its rate, and keeps its reservation that long.

## What the random simulation found

One of the first 24 seeds never finished a conversion. I suspected the new moves, but none had been requested: a move to a flapping server trimmed its destination instead of its source, and was repeated
without end. That bug was older than the cold class. It had stayed hidden because no check waited for a move to end.
