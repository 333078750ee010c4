# What the fixes of 0.3.0 cost

Release 0.2.0 and commit a933247 ran alternately, three times each, on an otherwise idle machine with 32 cores. Each run started a default local
cluster (`rackfs cluster up`), and ran `rackfs bench stream --size 1GiB` and `rackfs bench metadata`. Figures are operations per second, as the median (range).

| Operation | 0.2.0 | a933247 |
|---|---|---|
| Append of 64 KiB | 611 (535–637) | 595 (553–659) |
| Range read of 4 KiB | 1,816 (1,690–1,846) | 1,880 (1,826–1,948) |
| Small write | 5,702 (4,935–6,216) | 5,754 (5,381–5,792) |
| Small read | 38,396 (34,495–39,159) | 36,696 (36,047–37,995) |
| Create | 17,144 (16,370–17,166) | 16,341 (15,704–17,367) |
| `stat` | 162,776 (154,683–164,359) | 143,470 (131,775–144,083) |
| 90% `stat`, 10% create | 90,995 (84,548–97,958) | 70,506 (60,107–87,495) |

`stat` is 12% slower and the mix 23%, with a wide range. Neither was profiled. The throughput of large streams was cut from the recorded output, and
the main job was not run again.

Puts of 4 KiB through the gateway fell from 1,574 to 961 a second, as the median of nine runs on a machine with a load above 100.
