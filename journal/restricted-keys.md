# Keys that cannot destroy data, and read-only snapshots

Problem: the key of a restic job purged its repository beyond recovery in 25 ms. Refusing `purge` is not enough, because a write in place, a truncation, appended garbage and a move to
another team lose the earlier file too. Only the chosen options were built.

## Changes in place

| Option | Assessment |
|---|---|
| Refuse them | Simple, but `cp` over a file and any out-of-order write fail on a mount |
| One copy for each session and file | Ransomware on the host of a mount uses the session that wrote the backups |
| **A copy in the trash before each write that replaces bytes** | Chosen. It shares the data, but is charged its size, so a database exhausts a quota. The write is then refused |

An append keeps the earlier bytes, but not their length, and a rename or `chmod` loses other facts that a recovery needs. A copy before each would charge a file that a mount writes in n
commits n times. A table of the files that each session is writing would be new replicated state. Sessions and versions draw from one counter, so no state is needed: the copy is omitted
if the content is newer than the session and the file has changed in the last minute. Every change that advances that time makes a copy first, so a key cannot bring an old file into that
window. That is why a file in the trash cannot be changed. At first the key could undelete, which left a copy. A model-labelled review used that to make the oldest version the newest entry, so it is refused.

The copy is made in one place, before the operation, and released if that fails. Hooks in the five operations would each need a second check of the quota.

A recovery must take the oldest entry of a path, because an attacker writes twice. `undelete -r` took the newest, so it got `--oldest`.

## Paths

Access checks take a team, at about forty places. A key's path is instead checked once, on the names and ids in the request, and an operation that the check does not know is refused.
A session of a team could be used by any of its keys, and its open chunks committed into any file. That would have let a key read outside its path, so a restricted key has its own sessions.

## Expiry

Queries have no logged time. The leader therefore revokes an expired key with the command that expires the trash, and every later check is that of a revocation.

## Read-only snapshots

A lock on every file would not stop new entries, and the lazy copy would have to carry it. The team instead has a table of its read-only directories, which a write looks up for each ancestor. A team
without one pays nothing. At first the propagation of retention dates protected the ancestors. They keep such a date, so after the administrator had removed a snapshot, nobody could remove its
empty parent or the team. The ancestors now get a date that has passed, and the removal of a directory with any date searches the table.

### The charge

At first such a snapshot was charged its full size, so 30 daily ones needed 31 times the quota. Only the last option was built.

| Option | Assessment |
|---|---|
| A count of read-only references for each segment | A write copies a segment of up to 128 extents, all of which would then be charged |
| The same, corrected by the references of each chunk | Immediate and nearly exact, but every change of a reference needs a hook, and an expiry must walk the tree inside the log |
| The bytes that the team has removed since its oldest snapshot | One counter, but it charges temporary files that no snapshot contains |
| **The leader scans the team and logs the charges** | Chosen. Exact to the byte, at the price of a delay, and the log only stores one number for each snapshot |

The scan adds the ranges of the live files and the trash to one set, and then those of each snapshot. A snapshot is charged for what it adds. The one that expires last comes first, so
removing the oldest does not lower the charge for bytes that stay.

An expired snapshot keeps its charge until its size changes or it moves. Charging it in full at the expiry would put a team over its quota until its cleanup job runs.

The first draft let a team store 4,096 times its quota: a write in place adds no size and is always allowed, and each snapshot keeps what it replaces. The excess over the quota now counts toward the limit on new chunks.

The scans first ran one after another. With 100 snapshots of a file of 2^19 shared extents in one team, another team then stored 60 MiB in 40 s under a quota of 4 MiB, by repeating `put`, `snapshot` and `rm --purge`.
With steps in turn it stores 3 MiB.

Compaction gives each file its own copy of a shared extent, so a snapshot is charged for those bytes afterwards. They are really stored twice.

### The bound

The team with the long scan still stored 60 MiB. Only the last option was built.

| Option | Assessment |
|---|---|
| Charge a snapshot in full until its first scan | A team above half of its quota could not write after each daily snapshot, and that error is not retryable |
| Charge what the team purges or overwrites until the next scan | Needs a hook at each release of an extent, and also refuses writes after the purge of a file that no snapshot contains |
| **Delay a snapshot while the unscanned ones would exceed the quota** | Chosen. Only a new snapshot can keep new bytes, so no write is refused. It costs one flag for each snapshot |

A scan leaves uncharged only what the live files and the trash share, at most twice the quota, and unscanned snapshots add the quota once more.

The first version of that bound had [two gaps](bugs/snapshots-hide-from-their-charge.md). A scan now credits at most twice the quota to live files, and a removed snapshot leaves its charge to the others.
Ignoring the files that changed during the scan would instead charge a growing log twice for as long as it grows.
