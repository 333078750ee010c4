# A fast read with few descriptors waited for its timeout

**Found by** a model that tested resource limits.

**How it showed.** With `ulimit -n` between 12 and 28, `cat` and `get` of 300 MiB on 20 servers stopped part-way, and reported "Too many open files" after `--timeout`. With 32, a `get` failed at its last step.

**Cause.** A fast stream starts three event loops, each with a connection pool of its own. A pool closes only its own idle connections, so the loops and the idle connections
of one pool could leave another without any descriptor. `get` also opened the directory for its final sync while the file was still open.

**Fix.** Below 128 descriptors a stream stays on the client's loop. `get` closes the file first. Both commands then succeeded on those servers with limits from 12 on.

**Test.** `test_download_succeeds_with_few_descriptors`.

**Limits.** If the application itself holds all descriptors, an operation still waits for one until its timeout.
