# A move or copy can lower the margin of a stripe by one (open)

**Found by** 800 new seeds of `rackfs_simulate --check-margins` on 0c2b85f8: five of 400 of `cold`, and one of 400 of `parity`. c7796f8a had passed 850, so it may be a regression; the commits between were not searched.

**How it showed.** No seed lost data. Five of the six were read. Each kept its stripe, and one count fell by one: from six servers to five, three racks to two, or three servers to two.

| Seed | Step |
|---|---|
| `cold` 1200167 | Three members moved at once, while two others were on a rack with a recent fault |
| `cold` 1200367 | A member moved to another rack, beside a damaged one |
| `cold` 1200218, 1200344 | A member with three copies got one on the server of another member |
| `parity` 1201245 | Several members moved at once |

**Cause.** Not traced. By these steps, a destination is chosen without the other moves of its stripe, or without the single copies of its other members.

**Not fixed.** It was found after the last changes of the release.

**Test.** The expected failure `simulated_faults_keep_every_margin`.

On 6db969db, three of 400 further seeds failed in the same way, one of them at the replacement of a standard stripe (`parity` 1301137). The audit saw one such move on real processes.
