# Reproducible fuzzing in CTest

CTest ran each fuzzer with `-seed=1 -max_total_time=20`. Its inputs still differed between runs, so a commit could pass
once and fail later, as in [the false failure of the log fuzzer](reviews.md#a-false-failure-of-the-log-fuzzer).

Each option was run three times, with environments of different sizes, and libFuzzer's progress lines were compared.

| Options, cumulative | Result |
|---|---|
| `-seed=1 -runs=N` | Three different sequences for each of the four fuzzers tried: traced comparisons contain addresses |
| `-use_cmp=0` | Only `log_format` repeats |
| `-detect_leaks=0`, because the leak check repeats an input and counts it | No gain by itself |
| `setarch --addr-no-randomize` | `metadata` and `replica` repeat. `frame` and `snapshot_format` have two sequences each |
| `-fno-sanitize-coverage=stack-depth` | All five repeat, also from another directory (two runs each) |

The run counts correspond to about 20 s at the rates of a lightly loaded machine. Without traced comparisons, `replica` covered 841 to 850 edges after 15,000
inputs instead of 855. A run by hand uses them, and a random seed.

A committed corpus would also be reproducible, but needs about a thousand binary files that each change of a format invalidates.
