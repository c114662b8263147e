# What the fixes of release 0.3.0 cost

The main job ran on release 0.2.0 (1bc35a2a) and on e2c3b844 alternately, three times each, on an idle 32-core AMD EPYC virtual machine.
That commit has most fixes of the write path, the memory limits and the scheduler, but is not the final code.

    bin/kavra bench small --cores 0-11 --load-cores 12-19 --heap 8g --warm-up-seconds 30 --rate 12000 --seconds 30 --seed 1

| Measure | 1bc35a2a | e2c3b844 |
|---|---|---|
| CPU for a search and its updates, µs | 597, 561, 643 | 576, 628, 655 |
| Search p99, ms | 5.8, 5.1, 8.9 | 5.1, 6.1, 7.4 |
| Write p99, ms | 13.1, 12.6, 19.6 | 13.2, 14.5, 16.6 |
| Bulk load, listings a second | 57,957; 67,957; 67,466 | 63,140; 66,092; 56,380 |

The medians are 5% more CPU and a 6% slower load, both within the range of the earlier release's own runs. The host was contended during
the third pair. Every answer check passed. Each run of 0.2.0 logged a 429 for a simple search before the measured period, and no later run did.

The same command, after further fixes of memory limits, admission and I/O threads:

| Measure | 1bc35a2a | 8464d589 |
|---|---|---|
| CPU for a search and its updates, µs | 678, 625, 628 | 658, 646, 621 |
| Search p99, ms | 13.2, 7.0, 7.0 | 10.0, 6.7, 11.1 |
| Write p99, ms | 27.4, 15.7, 16.6 | 21.9, 15.2, 24.2 |
| Bulk load, listings a second | 54,886; 58,316; 63,193 | 63,544; 59,922; 54,032 |
| Time that the virtual cores waited for the host, s | 143, 16, 27 | 47, 15, 49 |

Median CPU is 3% higher. The median p99s are higher too, but follow the host's contention. Every run was sustained, with no wrong answer.

After the fixes of replay and recovery, on a contended host:

| Measure | 1bc35a2a | 75185c25 |
|---|---|---|
| CPU for a search and its updates, µs | 613, 568, 607 | 603, 627, 631 |
| Search p99, ms | 11.1, 5.4, 6.7 | 7.0, 20.7, 6.8 |
| Write p99, ms | 24.3, 12.9, 14.8 | 17.8, 41.0, 16.5 |
| Bulk load, listings a second | 54,590; 72,392; 45,578 | 54,115; 50,170; 62,239 |
| Time that the virtual cores waited for the host, s | 24, 0, 81 | 13, 232, 30 |

## The released code

| Measure | 1bc35a2a | 245335d0 |
|---|---|---|
| CPU for a search and its updates, µs | 621, 598, 599 | 601, 599, 616 |
| Search p99, ms | 6.8, 6.2, 5.7 | 5.6, 5.5, 5.9 |
| Write p99, ms | 15.0, 13.8, 13.4 | 13.2, 13.3, 14.7 |
| Bulk load, listings a second | 55,815; 65,369; 68,136 | 63,435; 65,514; 67,398 |
| Time that the virtual cores waited for the host, s | 5.1, 0.7, 0.4 | 0.6, 0.4, 1.0 |

On this quiet host, the main job shows no cost beyond the variation between runs. Every run was sustained, with no wrong answer.
