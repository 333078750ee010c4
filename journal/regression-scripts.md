# The reproductions of earlier bugs, and the package, on 0.4.0

The scripts with which models showed the bugs of earlier releases start real processes. They are not part of the repository, which has its own regression test for each fix.
All 256 commands first ran on 91fa47cf, on 32 shared cores at load averages of 25 to 250. The 254 that apply then passed in one run of the release's code, 8ae45caa, at 41 to 142.

| Bugs of | Commands | Pass unchanged | Pass as adapted copies | No longer apply |
|---|---|---|---|---|
| 0.3.0 | 14 | 13 | 1 | 0 |
| 0.2.0 | 191 | 165 | 24 | 2 |
| 0.1.0 | 51 | 49 | 2 | 0 |

The two that no longer apply need service by masters of 0.1.0 at feature level 1.

## Four that failed at first

| Check | First run | Later run, at a load average near 40 |
|---|---|---|
| A full cluster accepts writes after a purge | Failed: [a bug](bugs/pending-writes-take-the-reserve.md) | Passed with the fix |
| Repair beside uploads meets its bound | 29.5 s against 25.5 s, at a load of 203; a known issue | 22.5 s against 25.9 s |
| Reads pause for at most 5 s when a rack falls silent | 7.1 s, at a load of 98 | 4.2 s |
| Deep `mkdir` keeps another team's median under 0.2 s | 0.202 s, at a load of 67 | 0.142 s |

In the run of 8ae45caa, the repair beside uploads took 27.4 s at a load of 87. That exceeds its bound of 25.9 s, but not the script's tolerance.

## Adaptations

No limit on a result was changed. The 18 adapted commands that also ran on 0.2.0, without the new options, showed their bugs there.

| Change of the product | Commands | Adaptation |
|---|---|---|
| Level 4 refuses earlier clients | 7 | The protocol client sends its level |
| Three racks get six masters | 5 | `--masters 3` |
| Two of three restarted masters wait for the third | 2 | The third starts too, and stops before the check |
| Mappings need `--allow-mmap` | 4 | That option. Two had passed without reaching their trigger |
| An older state needs `--discard-later-backup` | 3 | That option |
| Uploads keep holes | 2 | The source has data. One had passed without filling a disk |
| Chunks on dead servers are `unavailable` | 1 | It waits for that count instead of `lost` |
| Restarted masters wait for chunkservers | 1 | The replica files are checked after the recovery instead of before it |
| An unreadable sector is retried for a minute | 1 | It waits 180 s for the start instead of 20 s |
| Zones | 1 | The topology declares the row that loses power |

Without zones, the loss of three of ten racks still made 2 of 5 files unreadable. It also let repair fill a cluster that was 73% full, which then refused writes,
as [decided](bugs/surplus-replicas-keep-a-cluster-full.md); with zones it accepted them.

## The package

Both runs, of 91fa47cf or a few commits later, installed it with `apt` on a minimal Debian 12 without the checkout, and followed the installation page.

- **The example topology**, with a network and mount namespace for each of its ten hosts, and a dead timeout of 20 s. 24 teams stored and verified 144 files of 1.65 GiB
  while the leader's rack was cut off and killed. No command failed, no chunk was under-replicated 25 s after the fault, and `fsck --deep` was clean. The package of 8ae45caa did the same with 143 files.
- **An emulated machine with systemd** and all nodes of five racks, three disks on LUKS and one with an external journal. Three teams stored 15 files of 100 KiB while a rack was killed and
  repaired. After a reset, the disks unlocked, and the units of the servers, a gateway and a mount started unattended. The servers restarted until their disks were mounted. All files were intact.
  A first attempt, with six teams and files of 6 MiB, timed out; the emulated processor was saturated.

The page lacked the installation of `cryptsetup`, the creation of the key and the mount point, and ran `rackfs init` before anything had installed it.

## The scripts of 0.2.0 on 0.5.0

Of 190 commands, 186 passed unchanged on 03908fe2 or a commit shortly after it, on a shared machine at load averages of 15 to 150.

| The others | Result |
|---|---|
| The cap with packet loss | [A regression](bugs/link-checks-exceed-the-cap.md). It passes since the fix, except without idle CPU |
| An unreadable sector | Needs the wait of 180 s from the table above |
| An alert for a second cluster | Needs a Prometheus server |
| A suspended `put` of 0.1.0 | Reads the result with that client, which is refused. `test_suspended_put_of_0_1_0_does_not_change_what_its_repetition_published` replaces it |
