# Running the manual

## Problem

The tests ran most commands, but none ran the manual's own text on hosts with systemd. A model followed the README, the changelog and
`docs/` of `a1e5eb3`, with development builds (`-O1`) from `fc2f5e5` to `f1cc0c1`. The machine was overloaded, so no timing is reported.

## Method

Twelve `systemd-nspawn` containers of a new Debian 12 tree had systemd as PID 1, a private network and ext4 loop devices. Ten were the
hosts of the unchanged `examples/topology.toml`. QEMU was the first choice, but its kernel did not boot under nested KVM.
The README, test and benchmark scripts ran on the build machine.

## What failed as written

| Step | Result | Change |
|---|---|---|
| `master-state restore masters.backup` as `rackfs` | Permission denied in root's home directory | The path is that of the backup step |
| samtools with `HTS_S3_HOST=HOST:443`, for the gateway on port 443 | Permission denied. It works without `:443`, and with port 8443 | The table says to omit it |
| `pytest tests/cluster/transfer/test_round_trip.py`, the example of one test | It includes the 10 GiB tests, and filled 24 GiB | Another example |

The table of units also omitted that `rackfs` must own the gateway's configuration.

## What worked as written

| Page | Commands |
|---|---|
| README | `make`, `make demo`, `make package`, the local cluster |
| Operations | `init`, `apt install`, `install`, `chown`, `runuser` with `format`, `systemctl enable --now`, `wait-healthy`; the S3 and mount units; an added host and disk; `add-master`; `drain` of a disk, server, host and rack, and `--cancel`; `remove-server`; `maintenance` with `systemctl restart 'rackfs-*'`; `raise-feature-level`; `replace-master`; removing `quarantine`; the four steps of a disk replacement; `background`; `master-state backup`, `inspect` and `recover`; `accept-restore` |
| Command line | Every command of its tables; `bench stream`, `metadata`, `archive`, and `overload` for all four operations; `cluster up`, `ps` and `down` |
| Security | Key revocation; the three steps of a rotation, without the wait for tokens to expire |
| Monitoring | `status --json`, `ssh -L`, the Prometheus configuration and leader selector, `sort` of an audit log |
| Client library | The snippet with `pkg-config` and GCC 12; `examples/` with `find_package` |
| S3 | Both start commands and the printed `aws` command; `--endpoint-url`, `AWS_ENDPOINT_URL`, a presigned URL of boto3, rclone, restic, samtools |
| Mount | `mount` with `--path`, `--read-only`, `--metadata-cache` and `--metrics-listen`; `fusermount3 -u` |
| Configuration | `rackfs settings`, the example topology |
| Scale | The builds, `bench metadata --mix-only`, `durability_simulation` (17.0% ±0.8) |
| Testing, design | `make test-large`, one unit test, `audit/run.py --check`, `tests/model/check.sh`, both `rackfs_simulate` commands (with four jobs) |
| Performance | `bench/peers/install.sh` |

During the rotation's three rolling restarts, 437 record appends and reads had no error, and the file had 437 records.

These also held on a running cluster:

- A disk was replaced without a restart and without an alert. Prometheus scraped all 17 targets of `init`.
- `status` and the alerts named a faulty disk, servers and masters, and `wait-healthy` a master. The dashboard warned of refused writes
  and of the quorum, and its browser tests passed.
- A second backup replaced the first, and the pending backup alert ended.
- A team was removed, a read-only key could not write, `df` showed the quota, and a `Client` failed after `fork()`.

## Run with smaller arguments

| Command | Difference |
|---|---|
| `compare.py` | One round. With `--size-mib 256`, Ceph's small files timed out; the cause was not examined |
| `tradeoffs.py settings commands` | 256 MiB |
| `run_scale.py` | All five scenarios at 20 racks. At a tenth of the full size and a load average above 100, it was stopped after 15 minutes, during `registration` |
| `audit/run.py` | 2 minutes with its own faults, and 1 minute on an existing cluster |

## Not run here

- `make test`, `test-long`, `test-programs`, `test-browser`, `test-untimed`, `test-timed`, `test-package`, `test-upgrade`, `lint`, the testbed's
  tests and `.ci/run`, all of which CI runs. The tests of `test-upgrade`, which follow the changelog's steps, passed with the released 0.1.0.
- `bench/main_job/`, which needs an idle machine; [its entry](main-job-benchmark.md) has the runs.
