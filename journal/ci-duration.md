# The duration of CI and of builds

`.ci/run` took 53 minutes on 32 cores. It ran eleven steps one after another, most of them with eight workers or one, and it stopped at the first
failure. All figures below are from that machine while other builds ran on it (load 16 to 80), so the CPU times are more reliable than the wall times.

## Compilation

Precompiling the standard, Abseil, Protobuf and spdlog headers takes 2.6 s, and saves 1 to 2.6 s in each source file (user CPU seconds, one run):

| File | Plain | Precompiled |
|---|---|---|
| `status.cc` | 1.42 | 0.30 |
| `replica.cc` | 2.40 | 1.33 |
| `attribute_operations.cc` | 2.89 | 1.06 |
| `scenario.cc` | 4.28 | 2.55 |
| `directory_history_test.cc` | 5.48 | 3.50 |
| `cluster_controller.cc` | 7.87 | 5.25 |
| Total | 24.3 | 14.0 |

| Option | Result |
|---|---|
| `target_precompile_headers()` | Not built. Its header has the checkout's path, which would enter ccache's keys, and clang-tidy 22 cannot read the file of Clang 19 |
| `-include-pch` in `CCC_OVERRIDE_OPTIONS` | **Chosen.** ccache 4.7 and clang-tidy do not see it. A second checkout got 38 of 38 objects from the cache, and the existing cache stayed valid |
| The same, with an empty main file in the build directory | The second checkout's dependency lists named the file of the first. The main file is now a system header |

The cost is that the compiler accepts a missing `#include` of these headers. clang-tidy parses without them, and rejects it.

One `protoc` command generated all schemas, so any edit recompiled the users of all of them. With one command each, touching `paxos.proto` reruns 216 of
814 build steps, and `common.proto` 439.

## Lint

clang-tidy 22 checks the whole tree in 44 CPU minutes. Version 19 was estimated at 148, from six files. The same six files suggested that 22 has no new findings,
which was wrong: `bugprone-*` gained checks, and four of them objected to intended code (fixed seeds, static tables, zeroed flag sets, one floating-point loop).
Those four are off. Every check of version 19 is still on.

## Scheduling

| Option | Result |
|---|---|
| One `make -j` with its job server | Not built. Ninja 1.11, CTest 3.25 and pytest do not use a job server, and a test that waits would hold a slot |
| All steps at once | Not built. Simulations under ASan take up to 640 MB for each seed, and tests with timeouts would compete with hundreds of processes |
| A limit on test workers, and computing steps at a lower priority | **Chosen.** The tests get the CPU when they need it, and the builds get the rest |

The unit tests under ASan count as computing: they took 13 minutes with four jobs, and all 38 passed at niceness 15 under that load.

A first version ran all tests under TSan as one late step. It took 415 s, of which one shard of `client_test` took 339 s, so that step would have ended
the run. Its unit tests are now a step that starts first. Its build omits the targets that do not run, and takes 117 s. The known bugs take 188 s, and one of them 169 s.

The 24 timed tests took 13 minutes serially. On three sets of ten cores, each with a network namespace, they passed with unchanged bounds in 261 s.
The longest, the audit, takes 132 s. A fourth set would leave the testbed exactly the eight cores that it needs.
