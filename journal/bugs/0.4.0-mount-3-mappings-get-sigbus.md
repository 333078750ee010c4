# Programs that map their input died of `SIGBUS` (mount-3, N41, N14)

**Found by** a model that ran ordinary programs on the mount of 0.4.0.

**How it showed.** git, iconv, clang, ffmpeg and `ld.gold` crashed on a default mount. `iconv FILE | gzip` stored nothing and exited with 0. With `--allow-mmap` they worked, but `sendfile` of a mapped file could return zeros during an outage,
and old bytes on a mount without a path.

**Cause.** The mount refused every read into the page cache, to prevent those wrong answers. `mmap` sends no request, so no program could fall back to `read`. The wrong answers came from dropping pages only through an `open`, which needs a path and stops at
the first page that is being read, and from serving the last page under an extended size.

**Fix.** The refusal is gone, and `--allow-mmap` has no effect. [The journal of the page cache](../mount-page-cache.md#mappings-by-default-again) has the five changes against wrong pages, the options and the three cases that remain.

**Tests.** `test_mount_sendfile.py`. `test_program_maps_its_input` fails with 0.4.0, and the tests of `sendfile` fail with its `--allow-mmap`.

**Cost.** An expiry starts a short thread for each mapped file. A read of a last page during an extension waits for a probe, and gets `SIGBUS` if no path leads to the mount.

**Stress runs.** With a mapping of a growing file on the same mount, three runs of about 600,000 `sendfile` calls still returned zeros 0, 3 and 10 times. 0.4.0 with `--allow-mmap` did so in 172,069 of 806,966 calls.
The cause of the remainder is inferred from the kernel's source and not established. The new default thus exposes a rare wrong answer again, and stays because the refusal killed ordinary programs in every run, one of them without an error status.
