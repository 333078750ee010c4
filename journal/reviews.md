# Reviews

All verdicts are model-labelled. The reviewer wrote none of the reviewed code or checks.

## Replaced fault checks

| Change | Verdict | Action |
|---|---|---|
| The simulation accepts a refusal for lack of space | Too lenient. That the refusal had no effect was checked, but it was accepted under any fault | Accepted only after a chunkserver's disk has been filled |
| The simulation accepts a streaming append that stopped part-way | Too lenient. It counted as an unknown outcome, so any prefix passed, even one committed later. A lack of space did not say that a prefix was committed | The error states the committed bytes in both cases, and the file must have exactly that size |
| Start-up counts as silence | As strict as the promise of no false deaths needs: a server sends no heartbeat before its start-up ends. The same change removed the excuse of a disk fault and cut the allowance from 5 s to 2 s | None |
| The probe after the faults retries for a minute | The minute is unchanged, but every error was retried, a data loss included. The probe does not check the 15 s bound on a failover; the failover tests do | Only expected refusals and unknown outcomes are retried |
| Client memory is measured by time(1) | As strict: the same limit, on the peak resident size of the client alone, and its exit status is still checked | None |

## Client, chunkserver, chunk table, master and mount

Read for lost or wrong data, repeated mutations, retryable errors with an effect, wrong deletions, hangs
and dangling references. Each bug in the table failed its test before the fix.

| Bug | Fix | Test |
|---|---|---|
| After a restore of the masters, a chunk whose three replicas had moved since was `DataLoss`, although three intact copies existed. Surplus copies leaked | An unlisted replica of a known chunk of an earlier epoch is listed as damaged, and repair verifies it | `ReplicasThatMovedInTheLostHistoryAreFoundAgain` |
| A frozen cluster accepted purges and other namespace changes, and issued session, key and file ids that the lost history had used | Every client mutation is refused until the new epoch | `FrozenClusterIssuesNoIdsAndChangesNoFile` |
| A refused `append` exited with 75 but left a new empty file | The first commit creates the file | `RetryableFailureOfAnAppenderCreatesNoFile` |
| An atomic write that took longer than `chunk.idle_timeout` never succeeded | Keep-alives restart the timers of its chunks | `AtomicWriteMayTakeLongerThanTheChunkIdleTimeout` |
| An upload whose session expired before the publication returned `NotFound` | It is retryable | `UploadWhoseSessionExpiresBeforePublicationIsRetryable` |

Two related changes have no test of their own: a restored leader refuses mutations before its freeze is
applied, and a parallel upload whose staging file has expired is retryable.

The kernel limits a FUSE request to 256 pages, so it splits an unaligned write of 1 MiB. The documented
limit of an atomic `O_APPEND` write is now 1020 KiB. This follows from the kernel's source and was not reproduced.

Judged and left:

- **A whole-extent CRC mismatch tries no other replica.** It needs a replica whose wrong bytes match its block
  checksums. Sealing, repair and scrubbing each compare with the committed CRC and mark such a replica, which readers
  then try last. The result is an error, which the promise on reads allows; it now has a test. A read of part of an
  extent would not detect it.
- **`lost` counts chunks whose servers are all dead**, also during mass silence. It is an alarm, triggers no deletion,
  and clears when a server returns.
- **Compaction shortens the life of a backup of the masters.** It deletes chunks that the backup refers to, for files that
  no user has changed. Fixed by the second review, below.
- **Random simulation exercises compaction:** 11 of seeds 1 to 12 compacted 1 to 14 ranges. It has no quotas,
  restores or replacement of masters.

With the fixes and the tightened checks, seeds 1 to 300 and 20,001 to 21,200 passed.

## The overload test's changed measurement (model-labelled)

The author of `test_overload.py` changed its method after failures (`client-backlog-limit.md`). An
independent reading of each change:

| Change | Verdict |
|---|---|
| Generator in its own control group; smaller CPU quotas | As strict: they remove noise from the generator |
| Hang limit from 8 s to 11 s | Weaker, but still within the promise, which is a refusal or a result before the timeout |
| Think time in the capacity measurement | Acceptable: it gives capacity and flood the same batching. Without it the result was 89% |
| Comparison with the lower of two capacities | **Weaker.** Against the higher one the masters reach 79 to 102% |

So the chunkservers meet the goodput target of 90%, and for the masters it is not established.

The test has since been replaced (`team-fair-queue.md`). A model that did not write the replacement judged it stricter,
except that it passed a flood without any refusal and a starved reference cluster. Both are now asserted.

## Structure and manual (model-labelled)

The code was searched, not read in full: the include graph, repeated lines, names that are declared twice and names
that are never used. The manual was compared with `--help`, `rackfs settings`, the metric names and the alert rules.
The includes between modules follow the table in `docs/architecture.md`.

| Finding | Change |
|---|---|
| The chunkserver and the chunk table each defined `rackfs::Replica`, in one binary. No resulting failure is known | The chunkserver's is `ReplicaFile` |
| The gateway copied three buffer sizes of the client. It reserved 32 MiB for a download after the read-ahead had grown to 48 MiB | `common/client_buffer_limits.h` declares them once |
| Two `MakeLocalError()` overloads returned different codes, selected only by the string type of the path | The client's is `MakeErrnoError()` |
| An unused accessor, and a test fixture that was written twice | Removed |
| The command reference lacked three benchmarks, `s3`, `mount` and two options. Client keys and consensus alerts were listed twice | Added; listed once |

Judged and left:

- **Local file I/O** exists in the client and in the command line. The first can be stopped and keeps the code of
  `errno`; the second blocks and returns `Internal`. Merging them would change the codes that commands see. They were merged
  later, when no command proved to branch on those codes.
- **Three exponential backoffs and two percentile formulas** were left at first. They are now `common/exponential_backoff.h`
  and `common/percentile.h`.
- **The audit has its own cluster driver and linearizability checker,** so that it is independent of the tests.
- **The masters report a team's trash usage** (`trash_bytes`, `trash_files`), but `rackfs team list` does not show it.
- **No linter detects two types with one name.** `Replica` was found by a search.
- **Some figures in `docs/s3.md`, `docs/design/metadata.md` and `docs/design/rpc.md`** come from a busy machine, as those
  pages state. They were not measured again.

## Second review: consensus, metadata, RPC, runtime, S3, HTTP, monitoring and mount

Model-labelled. Each bug in the table failed its test before the fix, except the backup hold, whose tests need
the new commands.

| Bug | Fix | Test |
|---|---|---|
| A master that led right after its start stamped commands with its own clock, and a wrong one expired the trash | Proposals are refused as retryable until a majority of clocks has been read | `WrongClockOfAMasterThatLeadsRightAfterItsStartExpiresNoTrash` |
| Compaction freed chunks that the latest backup referenced | Backup holds, below | `BackupCompactionTest`, `test_restored_backup_serves_a_file_that_was_compacted_after_it` |
| A batch delete of a key with a CDATA boundary, a comment or `&#0;` deleted the object named by its prefix | The whole text is read, and invalid references are refused | `test_batch_delete_never_deletes_a_prefix_of_the_key` |
| A listing without URL encoding turned a carriage return in a key into a line feed | It is escaped | `test_listing_without_url_encoding_preserves_a_carriage_return` |
| A put with `If-Match` replaced a file that was appended to during the upload | The publication also checks the version | `test_conditional_write_fails_after_an_append_during_its_upload` |
| `seekdir` after a removal skipped an entry, which the libfuse documentation forbids | An open directory keeps the entries that it has listed | `test_seekdir_after_a_removal_skips_no_entry` |
| `sendfile` returned old bytes even after a `stat`: it uses the page cache despite direct I/O | `FUSE_CAP_AUTO_INVAL_DATA` stays enabled | `test_sendfile_sees_the_write_of_another_client` |

**Backup holds.** Holding every deletion after a backup would keep a purge from freeing a full cluster. Marking only
a chunk whose last reference compaction removed is unsound, because a later purge of a neighboring file can remove
the last one. So compaction holds each chunk that it copies from. A backup is recorded before and after its export,
so a failed one releases nothing.

| Read against | Verdict |
|---|---|
| fsync(2), rename(2), open(2), fcntl(2) | No mismatch in `linux_disk.cc`, the checksummed files or the log store. Alignment is fixed at 4 KiB instead of being queried |
| OpenSSL's PSK callback pages | No mismatch. A client that requires encryption refuses a plaintext server |
| libfuse's headers | The two mount bugs above |
| The S3 example of a signed trailer | Passes unchanged; it is now a test |

No bug was found by reading the election, restart rule, read index, snapshots, joint consensus, log recovery,
sessions, access by file id, tree snapshots, trash, framing, admission, signatures or the dashboard's authentication.

Judged and left:

- **Two clocks have no safe median.** With two of three masters running, the lower clock counts. One that is far
  behind backdates deletions, whose trash then expires early. Five masters are not affected.
- **Chunk tokens and heartbeat replies** use the local clock until a majority of clocks has been read. That can
  lengthen or shorten the life of a token.
- **`sendfile` and `splice`** through an open descriptor could return old bytes; see [mount-page-cache.md](mount-page-cache.md).
- **A grant reveals whether the grantee's team exists,** and access by file id whether that id exists.
- **Quotas count logical bytes,** so open chunks and overwritten ranges occupy space that no quota limits.

## A false failure of the log fuzzer

`log_format_fuzzer` overwrites part of a valid segment and requires each parsed record to be an original one. It failed
on an input that set a sector's payload length to 0 **and its checksum to the matching value**: libFuzzer traces
comparisons, and had copied the expected CRC into the input. That sector is a valid encoding of an empty record, so the
parser was right. The fuzzer now accepts a different record only if a changed sector has a correct checksum, which it
computes without the parser. With the parser's checksum comparison removed, it still fails within a second.

## Third review: clocks, quotas, defaults and the speed changes

Model-labelled, by a model that wrote none of the reviewed code. The machine was shared.

| Bug | Fix | Test |
|---|---|---|
| The median of only some clocks can be a wrong one. With two of three or four of five known, slow clocks backdated a deletion, so its trash expired early. With three of five, two fast ones ended a retention lock | A command carries the earliest and the latest time that a majority of the clocks allows. Lifetimes start at the latest and end by the earliest | `WrongClockTest`; each case fails with the median |
| A master signed tokens by its own clock, and a chunkserver checked them by its own, until they knew better | Both give a retryable refusal. The registration carries the time, so a new chunk never meets that refusal | `MasterThatKnowsOnlyItsOwnClockSignsNoToken`, `IsNotCheckedAgainstTheLocalClockAfterARestart` |
| Open chunks and overwritten ranges counted against no quota | Each chunk records its team, for 4 bytes. A team gets no chunk once those bytes reach twice its quota plus `quota.overhead_allowance` | `OverheadTest` |
| `team list` omitted the trash | Shown | `test_full_quota_refuses_writes_and_damages_nothing` |
| `rackfs s3` served other hosts in clear text by default | That needs `--allow-http` | `test_gateway_refuses_to_serve_other_hosts_without_tls` |
| A disk that began to fail during a start was reported as full, so clients got "no space" instead of a retryable refusal. Found by the simulation with three masters | A disk of unknown size is unhealthy | `DiskThatFailsDuringStartUpIsNeverReportedAsFull` |
| The mount identified a validated `read` by its thread id, which a new thread can reuse | It keeps the thread's `/proc` file open | None; found by reading |
| The ALPN callback could return a pointer into a local string: OpenSSL documents that the result points into either list | It returns a static string | None; found by reading |

`run.py --check` was reported to forget `--expect-outage`. It does not, because the run records that option as an event;
`test_saved_record_remembers_an_expected_outage` now shows it.

**Rejected for the quota.** Compacting the sparse chunks of files that keep changing bounds nothing while a file is locked,
compaction is paused or a backup holds the chunks. It also failed two compaction tests, one by storing more bytes than before.
A per-file count of overwritten bytes misses small files that share a chunk.

### Independent checks

| Subject | Method | Result |
|---|---|---|
| A leader that nobody can call steps down (`1efd7a3`) | Reading, and simulations that replace masters, whose learner nobody calls | Sound. A master that answers a call resets its own count, so not all can be unreachable at once. A firewall that blocks only clients is not detected |
| The audit's pruned search (`1053536`) | Comparison with an exhaustive search on 500,000 random histories of up to nine operations, 296,431 of them linearizable | No difference. The two share the model of one operation. 5,000 histories are now a test |
| The changed log fuzzer | The failing sector's CRC32C, recomputed bit by bit, is `c254c7fa`, which is what the input stores | The test was wrong, not the parser. The replacement exempts only inputs with such a sector |
| fsync(2), open(2), epoll(7), S3's conditional and range reads | Reading | No mismatch in these |

### The speed changes

Each was read as it landed. Apart from the last two bugs above, reading found none.

| Change | Why it is safe |
|---|---|
| Read votes on any master | The leader's commit index and every promise are sampled after the read starts. The reader counts them under a membership at least as new as the leader's |
| Batches of mutations | A batch is one log entry, so its members are all applied or none, and each keeps its own sequence and result |
| Small files in one frame, and fan-out of a lone frame | A durable frame never returns to pending. A reply still covers the whole prefix of each replica |
| Zeros ahead of appends; the index with the last frame | No acknowledged sector is rewritten, syncs of one file never overlap, and the length waits for the directory. The shortcut of a seal applies only in the process that wrote the index |
| The epoch in placement indexes | Deletions are logged only in the current epoch, and requests of older epochs are fenced |
| The replaced overload test | Its hang limit and goodput reference are stricter. It could pass without any refusal, or against a starved reference, and now asserts against both. The three masters share 0.1 of a core for stats and 0.3 for updates, where they had 0.15 and 0.3 |

`tests/audit/run.py --duration 4m --seed 2` passed all 18 checks on `a90e617`, with 14,504 operations and 41,500 writes in
bursts, at a load average of 123 to 189.

### Simulation

The random scenarios now also replace masters and add bursts against small limits. Two variants use three masters, and roll all
masters back to a random instant. That check fails in 31 of 40 seeds if both the masters' detector and the chunkservers'
fence are disabled, and in none of 120 without the detector alone. The bursts exhaust a quota. The `restore` command remains in directed tests.

While the speed changes landed, 8,100 seeds ran on eight commits from `030bbdd` to `a90e617`: 5,400 default ones, 1,800 with three
masters and 900 with a rollback. Another 100 passed on `b9f4542`. Before those, 3,900 default seeds passed, and 1 of 1,000 with three masters found the disk bug above.

One of the 8,100 reported a false death, and the check was wrong. The leader had declared a server dead after 7.8 s of a pause, and then
lacked a quorum for 3 s, so the declaration was chosen after the server had resumed. The check already skipped times without a
leader. It now also skips those at which the leader has pending entries and applies none. Its limit of 2 s is unchanged, and a
second model has checked the change.

Judged and left:

- **Tokens follow the median of the known clocks.** If a master has been down since the others started and one of the remaining
  two clocks is slow, expired tokens are valid again. Refusing all tokens instead would stop reads for one wrong clock.
- **Replicas that wait for `gc.deletion_delay`** count against no quota; the write rate times that delay bounds them.
- **Three masters do not tolerate an old disk.** Waiting for all three after a power cut would, but then a lost rack stops them.

## Fourth review: changed tests, documented promises and the seal

Model-labelled, by a model that wrote none of the reviewed code or tests.

| Change | Verdict |
|---|---|
| `test_zero_copy_read_is_current_or_refused` replaces `test_sendfile_sees_the_write_of_another_client` | Stricter on staleness: it calls no `fstat`, and adds `splice`. It accepts `EINVAL`, as the manual now does, and on Linux 7.3.0 gets only that. So no test covers `sendfile` of mapped pages after a `stat`; in one experiment it was current |
| `BufferPoolTest` no longer bounds the unused segments to four | The bound was removed from the pool on purpose, and no manual promised it. The test still requires exact sizes, and the release after one idle period of 5 s |
| `test_purging_most_small_files_frees_their_space` uses `--jobs=1` | As strict: the same eight concurrent uploads as before, and the same assertions. The precondition failed because the default changed: `put -r` now spreads 100 files of 100 kB over 64 chunks |
| `test_repair_pacing.py` asserts on FIFO links, without the `marginal` mark (`f11531a`) | Stricter. The removed test's `lost_bytes > 0` is implied, because the audit of the disks fails without a lost chunk |
| Its saturated tests need eight cores instead of four | **Less coverage:** they are skipped on four to seven cores, as they already were on two. `RackRepairTest` checks the cap and the bound in simulation everywhere |
| Its nodes run at niceness -15 (`cb22958`) | Acceptable: limits and load are unchanged, and the saturation is still asserted. A pass says nothing about servers that lack CPU, which remains a known miss |
| `StreamPacerTest.TeamDoesNotWaitForAllBurstsOfAnother` allows 500 ms instead of 200 ms (`b9f4542`) | **Weaker, as is the pacer:** a new team now waits for four bursts instead of one. By calculation that is 0.36 s, against 7.3 s without overtaking, so the test still detects the loss of fairness |
| ThreadSanitizer suppresses `Status::UnrefNonInlined` | Narrow, but it can hide one kind of race, and is incomplete; see below |

**The suppression** was tried on a small program with four cases. An assignment that races with a read of the same `Status` is
still reported, as is an unrelated race. A `string_view` of `message()` that another thread reads while the last owner is destroyed
is **not reported**; only AddressSanitizer would see it, when the read comes second. A correct program whose other thread calls
`message()` on its own copy still gets one false report, in `operator delete` below `Status::Unref`: the suppressed frame is
absent there, probably because of a tail call. An instrumented build of Abseil would remove both problems.
The suppression was then removed: under ThreadSanitizer, `status.cc` replaces `UnrefNonInlined` with an instrumented
definition, and the correct program gets no report. The three races, including the `string_view`, are reported.

**The seal and the writer** (zeros ahead of appends, the index with the last frame, the overlapping directory sync) were read for
lost data, and none was found. Zeros start at the end of the batch that carries them, and never follow an index. The seal's
shortcut comes after `CheckStoredChecksums`, which fails beyond the durable length, and that length waits for both syncs. A stopped
writer has an empty queue, so no later sync can confirm data after a failed one. An unsealed file is always scanned and truncated
after a restart, whatever its trailer.

**The manual's promises** are mapped to checks and tests in `docs/guarantees.md`, which also lists those without one. Of these,
`O_SYNC`, `O_DSYNC`, `O_DIRECT`, `--read-only` and appends of 1020 KiB from two mounts behaved as documented in one experiment each.

| Finding | Change |
|---|---|
| `sendfile` returned old bytes in a case that the manual did not name. A process maps a file through one descriptor and calls `sendfile` on a second one. The mount cannot tell that read from a page fault, and treats the second descriptor as mapped. It then returned `old` after three later writes, although the mapping and the first descriptor were closed | **Not fixed.** `docs/mount.md` names the case. It ends when the descriptor is closed |

## Two more changed checks

Model-labelled, by a model that wrote neither change.

| Change | Verdict |
|---|---|
| The simulator's check for false deaths skips while the leader's log is stalled (549e148) | Sound. It keeps the time of its previous check, so a death is dated earlier only by the length of the stall |
| The unpaced control checks saturation over the repair, not over the whole run (43f81ca) | Numerically easier (92 to 94% against 82 to 90%, with the same limit of 80%), but it is the condition that the control needs. Its assertion on the cap is unchanged |

## Fifth review: structure

Model-reviewed. Scripts checked the whole tree for the include graph, repeated runs of lines, symbols and Protobuf fields without
a user, and the names and links in the manual. `common`, `s3`, the commands and nodes of `cli`, and the client's transfers,
streams and sessions were also read. No bug that loses data or returns wrong bytes was found.

Every include outside tests and benchmarks points down the table in `docs/architecture.md`. `s3` and `fuse` include no private
client header; they take only utilities from `common` and `runtime/linux`.

| Finding | Change |
|---|---|
| The RPC server kept counters for each team that only one test read | Removed. The test checks the metrics, and the team that a refusal names |
| `units.cc` had its own trimming, lowercasing and suffix removal | Abseil's functions, which also accept a vertical tab or form feed as whitespace |
| Whether a master votes, whether an error is retryable and the name of a bare descriptor were each written twice | One function each |
| CMake skipped a missing subdirectory silently | It is an error |
| No test covered the sync of a download | `test_download_survives_a_local_power_cut`. It fails without the sync of the file, and without that of the directory |
| The cluster tests searched the logs for `check failed`, but `RACKFS_CHECK` prints `invariant violated` | The pattern has both |

Judged and left:

- **Two polynomial multiplications.** That of `common/crc32c.cc` has 32 bits and is on every read's path; that of the gateway
  serves three polynomials of up to 64 bits.
- **`AddHint` repeats the copy of the payloads in `AddContext`,** which is three lines.
- **About a hundred function names are a bare verb,** such as `Stream::Read`. Most are methods whose class is the noun.
- **A retryable error after an idempotent first step.** An S3 put of a key that ends in `/` can return 503 after it has
  created the directory. Repeating it is safe. `background --set` had the same defect, and now exits with another status than 75.

## Sixth review: the changes after `0440aca`

Model-reviewed, mostly by reading, by a model that wrote none of the changes. No new bug that loses data, returns wrong bytes,
deadlocks or exceeds the repair cap was found.

| Change | What was checked |
|---|---|
| Repair headroom (`d9cfadb`) | It is reserved in one place, after the start command, and `ReleaseBudget` returns the stored amount on every path. A task without uplinks reserves nothing, and the host and disk caps of the chunkservers limit it. A new leader charges 125% of every logged rate, on all resources, which is conservative; nothing else reads that rate. Timeouts use the rate without headroom. Without pacing the field has no effect |
| `BacklogLimiter` (`c412085`, `e2d0ede`) | The peak cannot raise itself, because admission stops at it, and a refusal clears it. A backlog that ignores retries is still subject to the queue limit and to refusals by servers |
| The mount (`fcc0c8d`) | A write takes its `FifoMutex` ticket while its thread is still the receiver, so parts keep the kernel's order. After a failed part, all later parts and the kernel's truncation fail. Reads can be reordered between two locks, which only restarts the stream. No holder of a `FifoMutex` waits without a timeout for another request. The limit of 64 threads is unchanged |
| `a523b17`, `0f8370f`, `3c12c73` | No defect. `IsRetryable` equals the expression that it replaces |

One experiment compared six files with a model in memory. It mixed io_uring reads and writes of up to 5 MiB, `pread`, `ftruncate`
and writes from a second mount: 5,877 operations in the release build and 1,447 under ThreadSanitizer, without a difference or a
report. `fio --verify` passed in both builds with io_uring and libaio, at depths of 16 and 128.

**Remaining:** `close` can overtake an asynchronous write that has not completed. The release then stores it, but cannot report
a failure. `docs/mount.md` lists the kernel's truncation after `EFAULT`, which can discard another client's append.

| Changed check | Verdict |
|---|---|
| Overload: the load follows the reference's last second | As strict in the floods, which offer 10 times the throughput that the goodput is compared with. Latency counts from the scheduled arrival, so a generator that falls behind fails the limit of 50 ms. Easier in `after` when the core slows down, where the old load was no longer a normal one |
| Overload: the reference's depth follows its throughput | Stricter than a cold estimate. **The verdict depends on this depth:** in its author's runs, `stat` failed 2 of 20 at 200 ms of queueing, and 2 of 2 at over 500 ms |
| Overload: floods of 9 and 6 s | **Slightly easier** for goodput, because the first two seconds, at about 90%, weigh less. Stricter for memory and the longest operation |
| Overload: the reference must keep half of a mean of four samples, not of the first | Easier under drift, and justified: it checks the measurement, not the product. It is unchanged for `read` and `write` |
| Overload: another core, unequal quota periods, commands on the generator's cores | Less noise for both clusters. Quotas and limits are unchanged, and the control without the limiter fails (`update` only) |
| `test_program_survives_rack_loss` | Stricter. The fault always precedes the verification, and an exception in its thread fails the test. Neither version proves that it overlaps a write |
| `test_fsync_and_close_report_unacknowledged_writes` in memory | As strict: same fault, timeout and assertions |
| The crash pattern; `test_zero_copy_read_is_current_or_refused`; `wait-healthy` with its default `--for` | Stricter |
| Five longer command timeouts (`f80e4a2`) | As strict. They assert an error's cause or an option's position, not a duration |
| Sealed replicas in `test_read_that_fails_midway_is_shorter_than_its_content_length`, the paused removal of a disk, the new master's address, the chunk size after a restart | As strict |
| The dashboard's repair starts at 5% | As strict for the page. It takes 26 s, and each text has a timeout of 120 s |
| `test_servers_with_another_key_are_refused` waits for three live servers | Slightly easier, and justified: the refusals are still asserted from the logs |
| `bench stream` may report 0 appends/s if one took over 1 s | Slightly easier, and justified by the rounding |
| No bound on client memory under ThreadSanitizer | Easier, and justified. Two other builds keep it |
| Fuzzers with fixed inputs and `-use_cmp=0` | **Easier:** CTest no longer explores new inputs, and `replica` covers up to 14 fewer edges. It is a regression test; finding new faults needs a run by hand |
| `rackfs_scale large-objects` retries refusals | **Easier:** it no longer detects a refused closed loop. `DeepClosedLoopIsNotRefusedWhenTheServerSlowsDown` does |
| `DeepClosedLoopIsNotRefusedAtItsStart`, the limiter fixture's larger budget, the RPC test without team counters | As strict |

No new test was found to depend on chance. The C++ ones use simulated time, and the others skip without root, `/dev/fuse` or
io_uring where they need them. The new mount tests passed in three simultaneous release runs and five under ThreadSanitizer, on Linux 7.3 only.

## Seventh review: the protocol changes after `fcf4325`

Model-reviewed, by a model that wrote none of the reviewed code. Each fix has a test that failed before it.

| Finding | Change |
|---|---|
| A stream writer dropped its lock session and `allows_deleted` after its first commit, and an appender never sent them. The holder of an expired lock could overwrite data, and a long write to an unlinked file failed | Every request carries both (`1ad6b76`, `FileReferenceTest`) |
| The gaps of partial copies counted as corrupted writes. Eight copies made healthy disks faulty, and the cluster then refused writes | Gaps do not count (`deb60e5`) |
| An abandoned partial copy replaced the complete replica of a later job | The complete replica stays (`bfc936b`, `PartialCopyTest`) |
| A malformed or non-canonical batch could make 0.1.0 and 0.2.0 masters diverge at feature level 1 | `cfe6527`, `FeatureCheckTest` |
| A compactor that was the last owner of an ended term started a task that used the freed term | It starts none (`ace5abd`). The test detects the task, and was not run under AddressSanitizer |
| With snapshots paused, the leader logged 1,473 maintenance entries in two simulated seconds | `ace5abd`, `PausedSnapshotsDoNotFillTheLogAndCanBePurged` |
| A wiped server in a restart loop stayed live, so its replicas kept counting (seed 50164) | `2d3de33` |

No defect was found in the changes to Paxos, the handover, the silence detector, `ExtentReader`, staging fences, delegations, locks,
relative paths or the purge of snapshots. The disk scheduler and the code that followed it were read only in part, and `src/cli` not at all.

Of 1,600 fresh seeds (50001 to 51600, on three successive builds), five failed: 50164 above, 50292 and 50328 (fixed by `8aa5ee1`),
and 50838 and 51501 below.

Judged and left; all but the first come from reading:

- **A blank disk that is read-only at start-up is not formatted later.** It needs a restart, which the simulated operator does not
  perform, so seeds 50838 and 51501 reported a replica that remained after a purge.
- **Under a 0.1.0 leader,** a crafted request with an old and a new operation can still make mixed masters diverge. The digests detect it. [Fixed later](upgrade.md).
- **A team with read access** can delay a file's writers by one recall at a time, take exclusive advisory locks, and use up the file's
  limits on delegations and locks.
- **`ReplicaDeleter::IsChunkAtRisk` indexes the catalog without a bounds check.** That matters only if `gc.deletion_delay` is near zero and
  a term's first refresh takes over 100 ms.
- **A failed partial copy does not record its destination,** so it might choose the same one again. Several attempts did not reproduce it.
- **A disk that is unmounted and mounted again gets a new id,** and its replicas are copied again. [Fixed later](disk-health.md).

Every test that was changed or deleted since `fcf4325` was compared with its old version.

| Changed check | Verdict |
|---|---|
| `test_open_directory_keeps_its_identity` created a file instead of a directory | **Weaker. Restored** in `f8a7b45` |
| `BothEndsEnforceTheDiskCap` sets a seek time of 100 us | **Weaker.** With the default of 8 ms the old test fails: one second carries 26.6% of the disk's bandwidth, not under 25%. `WholeTransfersKeepTheMeanRateBelowTheDiskCap` now bounds that peak, and the mean by 25% |
| `AvoidsADiskWithALongWait` allows under 100 of 1,000 chunks on the slow disk instead of 2 | Easier, and justified: about 62 are expected, and by calculation over 250 without the feature |
| `ReportChecker` (`65867e9`, `1623955`, `b3ab236`), the operator's restart for a corrupting disk (`56f4790`), the order of an upgrade (`2f8a7de`) | Easier, and justified by the new behaviour |
| The pinned seeds also draw the new faults | **Easier:** they no longer replay the schedules for which they were pinned |
| Refusals of cloned disks and damaged identities became tests of the new id and of the repair; `HeadroomTakesAtMostHalf` went with its feature | As strict for the new behaviour |
| `StopsAtTheDeadlineAndAtANewerBallot` and `RepairOfAnOlderBallotAddsNothingAfterAListing` wait for the stall timeout | As strict together with the test of a resumed job |
| `test_destroyed_server`, `test_extended_topology`, `test_leader_exports_every_metric`, the alert rules' inputs, the unsupported S3 subresource, the tree upload, `IoSchedulerTest` (now in `DiskSchedulerTest`), the split of `make test`, changes to fixtures | As strict. `RackfsChunksUnderReplicated` now fires only while the count does not fall |
| `ClonedServerTest`, the unreachable server of the write pipeline, the transfer workload, `--require-coverage`, the audit's faults and bursts | Stricter |

## Eighth review: disk scheduling, background transfers, teams and backups

Model-reviewed at `6775df9`, by a model that wrote none of the reviewed code. It only read code and one log, and ran nothing.

No path was found that acknowledges unsynced data, corrupts file data, hangs or uses freed memory in the disk scheduler, its queue and
cost model, `Device`, preallocation and its release, repair's prefetch and batched writes, team removal or read-only keys. Not fixed:

- **A backup is protected from emptied masters only by its log index** (`ExportBackup`). Masters that are formatted again with the same
  cluster id replace it once their new log reaches that index. The copy at another site is then the only one. Since fixed: the history ids
  must match too.
- **`ReplicaWriter::WriteBatch` does not check for a stop after `PreallocateSpace`.** If a concurrent sync fails during that call, a small
  batch syncs again and publishes a durable length that includes the bytes of the failed sync. No write is acknowledged, because the
  waiting callers have already received the error and `Append` refuses retries.
- **After a slow failure, `Device::ReadSectors` reads sector by sector up to the bad one.** For a transfer of 8 MiB that is up to
  2,048 reads, which hold one scheduler slot and are charged as one transfer. [Fixed later](disk-health.md).

Every change to a test or harness since `051d229` was compared with its old version. The three changed unit test files only gain tests.

| Changed check | Verdict |
|---|---|
| The simulated operator restarts a corrupting disk's server only once (`6775df9`) | The harness was wrong, and is now at least as strict: no checker, timeout or seed changed, and repeated restarts can no longer hide a disk that stays unhealthy. In seed 200568 it took stalls for corruption and killed the server nine times, every 20 s, while classifying a sector that fails after 7 s takes three reads, or 21 s. A stall can still trigger the one restart, which could hide a hang of that server |
| The repair benchmark checks its number of chunks | Stricter. The measured interval is unchanged |

## Ninth review: credits, deferred syncs and directory delegations

Model-reviewed from `07e3ada` on, by a model that wrote none of the reviewed code. Each test failed before its fix.

| Bug | Fix | Test |
|---|---|---|
| A stream whose chains failed more often than it synced rewrote the same frames for ever, and each rewrite restarted its timeout | A frame that was lost once no longer defers its sync | `StreamCompletesIfItsChainsFailMoreOftenThanItSyncs` |
| The sync for a repeated deferred frame could overlap that of a small write, miss its error and acknowledge lost bytes. No client was found to send that order | Both hold `is_syncing_` | `FailedSyncTest`, which also covers `32ddda7` |
| About 2,000 removals of a deep directory by one team made every team's mounts query all of their directories | Eviction from the history is recorded by team | `EvictionAffectsOnlyTheReadersOfTheChangedTeam` |

Reading found no bug in sync rounds, scrub pacing, silence probes, level-1 parsing and publication, the masters' credits, overlapping
quorum checks, placement, quarantine or the backup's history check. The mount's assumptions about the kernel were not checked. No
write of the upgrade test was long enough for a credit; streams of both clients now pass on mixed chains. The mount's concurrent
write runs, its limited read-ahead and `--bwlimit` were read up to `cc17f7e`, and 12 random runs of 300 calls matched a model of the file.

Judged and left:

- **A mount with a read grant can delay each directory rename of the owner by 1.8 s,** if it renews without confirming. So can an
  administrator's mount of `/`. A team without a grant cannot.
- **Idle mounts load the leader.** By calculation, 12,000 send 36,000 polls a second, and each rename in a tree that all have mounted
  costs as many messages. Only 32 mounts were measured.
- **A 0.1.0 client** gets no disk latencies, queue lengths or pauses from new chunkservers, so it avoids a slow disk later.

### Planted bugs

| Bug | Failed default seeds, of 100 | Failed `streams` seeds, of 20 |
|---|---|---|
| A stream commits without any sync | 36 | Not run |
| A spinning disk skips the syncs of a round | 74 | Not run |
| A sync publishes bytes that were written during it | 4 | 3 |
| The reply to a deferred frame counts as durable | **0** | 4 |
| The same, only at the end of a burst | **0** | 2 |

Auditing every commit did not find the last two either: the replicas' syncs completed before the commit. The new variant `streams`
also slows those syncs. Without a planted bug, its seeds 1 to 400 passed.

### Changed checks and methods

| Change | Verdict |
|---|---|
| Main job: `scrub.min_rate` replaces a short period | **It flattered rackfs:** 17 MB/s, where a full disk is read at 21. Restored. Pausing during a repair is the product's real behavior, but 0.1.0 keeps the harsher short period, so their ratio is partly method. The run on separate machines has no scrub load |
| Main job: `steady_mb_per_second` and the team rates (new) | Count written bytes when the client accepts them, up to 112 MiB early for each client. Only `goodput_mb_per_second` counts acknowledged bytes |
| `test_overload.py`: `stat` needs 90% over three floods and 80% in each, instead of 90% in one | Easier for one bad flood, stricter for a steady shortfall and for every other limit. Accepted, given its author's figure of 12% between two equal clusters, which was not measured again |
| The same: polling is off; the chunkservers' baseline lasts longer; the masters' cases are in CI | Justified: the setting is documented for a CPU quota, and the short baseline exceeded the disks' limit. The default polling under a quota is no longer tested |
| The traffic meter excludes forwarded frames after a batch of errors | The meter was wrong. Every byte that a repair's source sends still counts |
| Simulated downloads scale to the stored file | The workload was wrong. No check, timeout or seed changed |
| The simulated operator restarts a server only for a quarantine file | Stricter: a stall no longer causes a restart. It may now act on each disk that carries the file |
| Scenarios draw three more write options | More coverage, but a pinned seed with those draws has another schedule |
| The mount's differential test; `..` after a remote move | Stricter: the right answer replaces `ESTALE`, and a rename's error may differ only for a removed target, where `ESTALE` is newly allowed |
| `JobsThatShareLittleMemory...` has twice the memory limit | As strict: its buffers are still 12 MiB |
| `BurstIsOneWrite...` has a seek time; `DurableBytesAreRewritten...` has short bursts; `RarelyUsesASlowDisk` sets a wait | Same assertions; each change restores the test's precondition |
| `SyncsWaitForEachOther...`; the traffic limiter's tests | Exact expectations for the new behavior |
| The silence detector's tests | Stricter, except that a stalled connection to a live server may last 11 s instead of 6 s |
| Tests of the pacer, of pauses and of disk latencies | Deleted with their features. Those of credits cover the same fairness and input checks |
| `degraded_goodput.py` and the peers' repair benchmark are deleted | The main job covers them, except for a throttled disk, which only simulation now covers |
| The backlog limiter's and the hostile team's tests | Stricter |
| A scrub pass may lag by 3/8 of its slack (`0ed78be`) | No test changed. The worst age is 95% of the period |

## Tenth review: changed tests

Model-reviewed from `07e3ada` to `2702531`, by a model that wrote none of the changes. It read the diff of every test, and ran nothing.
These verdicts add to those above.

| Test | Was the old one wrong or obsolete? | Is the new one as strict? |
|---|---|---|
| `ScrubPacingTest`, both tests, changed before `5429f72` reached main: during a repair, 4 and 21 MiB may be scrubbed instead of none | Wrong: it assumed that all three survivors have a task, and a disk without one rightly keeps scrubbing | **Not quite.** The limits are one disk's schedule, so they catch a scrubber that never yields, but they bound only the sum of all disks. Zero for each disk with a task would be as strict. The deadline's assertions are unchanged. The later pauses between tasks (`7a941d5`) and before a rack is dead (`c6a0feb`) came without tests |
| `JobsThatShareLittleMemory...`: 128 MiB instead of 64 | Obsolete: repair gets half its former part of the limit | Yes, with equal buffers and assertions. The least allowed limit, still 64 MiB, is no longer covered by this test |
| `DurableBytesAreRewritten...`: bursts of 1 MiB | Obsolete: a stream now holds its 1 MiB back for a whole burst, so nothing became durable | Yes, with the same assertions |
| `BurstIsOneWrite...`: the disk has a seek time | Wrong: by its commit (`900e270`), it passed only for some values of a randomly drawn sync latency | Yes for a spinning disk, with the same assertions. A disk without seeks is no longer covered |
| `RarelyUsesASlowDisk`: a mean wait of 1 s | Obsolete: the `is_slow` callback is gone | Yes, with the same limit. It now overlaps `AvoidsADiskWithALongWait` |
| `SyncsWaitForEachOtherOnlyOnABusyDisk` | Obsolete: the deadline is 40 seek times instead of 16 | Yes. All five start times are still exact |
| `ReplyHasTheLatencyOfEachDisk`, now `ReplyNamesASlowDiskButNotALongQueue` | Obsolete: the field is gone | Stricter: it also rules out a false report |
| `BurstRequestNeeds...`, now `CreditRequestNeeds...` | Obsolete: the method is gone | Stricter: the same four cases, and the range |
| `CongestedReplicaPausesOnlyStreams` and `StreamPacerTest` | Obsolete: pauses are gone | `WriteCreditsTest` has exact team shares, and `WriteFlowTest` a busy later replica. No handler test shows that a frame without a credit passes while all credits are taken |
| `test_dot_entries_have_the_inode_numbers...` | Merged into `test_current_directory_follows_its_ancestor` | Stricter: the same check, also after a move |
| `ClientTrafficLimiterTest`: activation needs 50 lost segments instead of 10 | Obsolete: streams take turns only after heavy loss | Yes, and new tests cover light loss |
| `LoadProbeTest` (`8d735bd`), `ReceiveWindowSharerTest` (`f467481`), `CreditWindowTest` (`f1cc0c1`) | Obsolete: each formula or constant changed | Yes: the first keeps its cost of 34 ms, and the others expect exact values |
| `FairQueueTest`, `FetchWorkersTest`, `BackupTest`, `ExpectedWaitIsTheQueuedDiskTime`, `PrefersLightlyLoadedDisks`, `DirectoryHistoryTest` | Only a signature or name changed | Yes |

## Eleventh review: deletions, the cold class and read-only snapshots

Model-reviewed before 0.4.0, by a model that wrote none of the reviewed code. It found no loss and no wrong byte. Each row ran once on real processes, with the disks in memory.

| Attempt | Result |
|---|---|
| 30 servers of three disks with RS(12,6), and 60 racks with RS(20,8), both with 4 MiB chunks: failovers during the conversion, a rack's drain and a regrouping, beside a reader | All 921 reads were right, and the longest took 1.6 s |
| The same clusters then lose m servers with failovers during the rebuild, and m more | Every file was intact |
| 64 MiB chunks, two dead servers, a paused one and two members with damage in the same blocks | `cat`, `get`, `checksum`, `concat`, `truncate`, `sync`, the mount and S3 gave the right bytes |
| Eight rounds of damage to five or six members, with restarts, and twice a drain of a damaged member | All were read and repaired |
| 40 readers of five absent members, with the least `chunkserver.memory_limit` | All succeeded, within 11.4 s |
| A disk is moved to a server that has another member of its stripe | Reported as crowded, and moved |
| `cat` and a mount keep a file open across its reduction and three drains, with a deletion delay of 0.1 s | Both continued within 1.5 s |
| Seven members are down across a failover; then they return, or their files are purged | The other members got three copies. Afterwards the cluster became healthy, and after the purge the dead servers could be removed |
| Removing or moving the ancestors of a read-only snapshot inside an expired one, also after a restore | Refused |
| All parity files of a cold stripe are deleted | **`fsck --deep` reported no data without parity.** [Its summary now names the gap](bugs/fsck-unread-parity.md) |

Two rules were only read. The deletion of trimmed replicas after 3 s on nearly full disks shortens only the delay: the verification, the holds, the length limit after a restore and the checks of a cold stripe still apply.
The removal of an undecodable standard stripe considers only referenced members, so it gives up a lost member that only a backup needs, although the return of dead servers could have decoded it. That takes the loss of three members.

### Changed checks

| Change | Verdict |
|---|---|
| `ReadersDoNotWaitForTheTimeoutOfASlowCacheServer` was deleted with hedging | **Strictness was lost:** readers wait for 5.5 s, and its limit was 3.5 s. It is now an expected failure |
| `RestoreTest::AcceptRestore()` always discarded a later backup | **Strictness was lost.** Only the calls for an older state now do. That showed that the refusal follows the wall clock, which is a known issue |
| The simulator's `ReportChecker` for cold chunks | Weaker than for standard ones: it requires "degraded" for an absent member, but never "unavailable". A stricter branch was reached in none of 60 seeds, and was not kept. `test_reports_tell_a_degraded_stripe_from_a_lost_one` covers that state |
| `StreamAddsNoChainWhileServersAreCongested` | Stricter: it asserts that the congestion outlasts the write |
| `RefusedFramesAreResentToTheSameChunk` flushes its first burst | The same assertions, of which one shows that frames were refused |
| `LongRoundTripLimitsAPathUnlessOneHasBeenFaster` | Exact values of the new formula, and one more |
| The testbed's meter counts only class AF11 | It now relies on the product's marking. Every rack loss checks that the count covers the lost bytes, and the idle cluster that it covers 90% of all traffic. Under load, unmarked traffic beyond the lost bytes would be missed |
| The testbed's cache size of 0 | Reverted by the same commit |
| `repair_benchmark` disables parity | Its bound needs equal chunks, so that is justified. It thus measures no repair beside encoding |
| `SourceVerificationTest` delays each read by a simulated second | The same assertions. The delay restores the order that read-ahead had removed |
| `test_read_only_snapshots_stay_within_the_quota` allows 3 MiB instead of 2 | The documented bound. It also asserts the refusal, and the old code stored 5 MiB |
| `StreamThatWidensAgainReturnsToItsChunks` allows 10 chunks instead of 9 | Still one for each permitted chain |
| The simulator counts a successor as unreachable for a server that was silent when it was created | The checker was wrong. A server that stays silent while most masters are replaced is exempt from then on |
| The audit skipped the check of three racks for every chunk with one copy | **Strictness was lost** outside `archive/standard`. One copy is now forbidden outside the directories that can be cold |
| The audit allows `sync` 200 s instead of 90 | Looser, so a stall below 200 s passes. A run with a rate limit can need that time for its eight attempts |
| The audit's zones have six masters instead of five | The cluster changed after a failure, and the limits did not. The failing case is an expected failure, so five masters in zones are no longer audited |

### The last changes

The product changes from `91fa47cf` to `8ae45caa` were read. Two had a fault, which a simulation reproduced:

| Change | Fault | Outcome |
|---|---|---|
| Chunks with a dead replica can move | If another holder was declared dead during the copy, the destination copied the chunk onto itself without end | [Fixed](bugs/move-repeats-beside-a-drain.md) |
| The spread over zones ignores replaced replicas | The first server of a returning zone received all 24 chunks, of which it had held 8 | A known issue. Waiting for the other servers would leave chunks in two zones if those never return |

The run with three disks for each server, and that with open files, passed again on the last product code.
