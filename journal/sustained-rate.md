# What limits the main job over minutes

## Problem

A rate that held for 5 s missed over 120 s by a fifth or more, and CPU an operation rose by 20% in long
runs. The suspects were more segments, merges that emptied the postings cache, and checkpoints.

Two of the causes were removed on their own evidence. Postings are [searched in place](search-caches.md),
so a merge no longer costs a cache. Write p99 stopped being the limit once search workers ran
[below the log's threads](scheduler.md) and [log files were deleted](storage-speed.md) off the log's thread.
What remained were episodes of 5 to 35 s with a search p99 of 80 to 400 ms and some 429s, at a mean of
83 to 89% CPU. Between them, 27,000 searches a second had a p99 of 20 to 50 ms.

## A timeline

Every 2 s we read each thread's CPU time from `/proc`, and each node's `/_kavra/stats`. The cluster had
2M listings on 12 cores of a shared machine. The rows are typical of their phase.

| Commit, rate | Phase | Workers, µs a search | Background cores | Mean queue delay, ms | 429s |
|---|---|---|---|---|---|
| 4013e21, 22,000/s | No flush or merge | 227 to 250 | 0 | 0.5 to 1.4 | None |
| | A flush | 237 to 264 | 0.6 | 3 to 8 | None |
| | The same large merge on all three replicas | 262 to 272 | 1.2 to 2.2 | 10 to 46 | 4,624 |
| 6a7e03c, 24,000/s | Large merges, now staggered | 212 to 242 | 0.6 to 1.5 | 1 to 5 | None |
| | From 122 s: the host takes CPU time | 246 to 266 | 0 to 1.0 | 2 to 8 | None |
| | From 138 s: statistics are rebuilt, and merges run | 244 to 284 | 0.8 to 1.5 | 6 to 33 | Up to 3,000 a second |
| | 154 s: the new statistics arrive | 347 | 0.8 | 28 to 41 | 4,400 a second |
| | After that, with every core busy | 295 to 325 | 0.9 to 2.0 | 6 to 32 | 700 to 5,200 a second |

- **The replicas apply one log, so they flushed and merged at the same moment,** and no node could take
  another's searches. Large merges are now staggered, and give way while searches queue.
- **New statistics arrive when half as many texts have changed as the index has documents,** which at this
  rate is every 140 s. The scan costs one node part of a core for about 15 s. Then every cached ranking
  is out of date at once, because its key holds the term weights. This is not fixed.
- **The last row is not explained.** The host's contention began before it, and the HTTP threads slowed by
  only 10% while the workers slowed by 45%. On an idle machine the same episode ended after 35 s.

## Wrong guesses

- **Garbage collection.** Pauses average 13 to 15 ms, and the longest was 31 ms.
- **The number of segments.** Between 3 and 7 it moves a search's cost by less than the noise.
- **That the machine had one speed.** The same build took 304 to 498 µs an operation within three minutes,
  and 1,232 while the host took a third of the CPU time. Comparing two runs showed nothing. Small changes
  were compared inside one run, by switching at random every 100 ms ([read-barrier.md](read-barrier.md),
  [http-layer.md](http-layer.md)).

## Considered and not built

- **Pacing the statistics scan like a merge.** Under steady load a paced scan of a large shard could outlast
  its timeout and start again for ever, holding a snapshot each time.
- **Keeping a term's old count while the new one is within 1%,** so that most rankings survive a new version.
  Scores would then depend on the history of versions, and not only on the corpus.

## Where it stands

With merges paced, commit 16c100e ran 22,500 searches a second for three periods of 120 s in a row, on a shared machine. Search p99 was 21, 61 and 46 ms, at 416, 453 and 453 µs an operation. The second period had 941 answers of 429. It is the one in which the statistics are first due to be rebuilt, but no timeline was taken.

## Ten minutes with clustered segments

`small` on an idle 32-core virtual machine, with the harder generator and a new seed for each run. Commit 754ae8b8 alternated with
a4a4688, which the same generator drove through `--url`. A run stops at its first miss, and the next starts 10% lower. Only the
new build was compared with the naive model, which found no wrong answer.

| Build | Searches a second | Outcome | Search / write p99, ms | CPU an operation, µs | Bulk load a second | Disk after the load, GB |
|---|---|---|---|---|---|---|
| a4a4688 | 24,000, then 21,600 | Missed after 1 s, and after 32 s | 64 / 47 | 458 | 53,610 | 8.7 |
| 754ae8b8 | 20,000 | Missed after 96 s | 43 / 28 | 512 | 52,825 | 7.3 |
| a4a4688 | 19,440 | Held its 60 s | 14 / 26 | 473 | 54,679 | 8.0 |
| 754ae8b8 | 18,000 | Missed in the eighth minute | 40 / 27 | 577 | 60,790 | 7.3 |
| a4a4688 | 21,384 | Held its 60 s | 31 / 31 | 455 | 57,596 | 8.2 |
| 754ae8b8 | 16,200 | Held 600 s | 19 / 24 | 594 | 55,659 | 7.1 |

At about 20,000 a second the new build takes a tenth more CPU than the old, and an earlier pair of runs (454f9bd against 5c56949) gave
17 to 21% more. The old build was not run for ten minutes, so the two held rates cannot be compared. The new build's loads were
followed by about 30 s of merges.

Commit 29373050 then alternated with a4a4688 at 20,000 searches a second for 30 s, after 40 s of warm-up, without the naive model.
Every run held.

| | a4a4688 | 29373050 |
|---|---|---|
| CPU an operation, µs | 433 / 451 / 454 | 480 / 504 / 528 |
| Search p99, ms | 8 / 11 / 11 | 13 / 18 / 26 |
| Write p99, ms | 18 / 21 / 22 | 23 / 27 / 31 |
| Bulk load, listings a second | 54,301 / 53,968 / 55,166 | 65,164 / 67,146 / 61,442 |
| Disk after the load, GB | 8.4 / 8.1 / 8.2 | 7.1 / 7.0 / 7.2 |

## After the work on leaves, the coordinator and pacing

Commit 8fc4fda9 and OpenSearch ran in this order on one idle machine. Every answer check passed, with 30% of the naive model's searches for Kavra Search.

| System and traffic | Searches a second | Outcome | Search / write p99, ms | CPU an operation, µs | Busy cores |
|---|---|---|---|---|---|
| 8fc4fda9, main job | 21,000 | 711 searches got 429 after 376 s | 39 / 35 | 519 | 10.9 |
| OpenSearch, main job | 1,980 | Best step of 10 s; an earlier search found 2,263 | 45 | 5,046 | 10.0 |
| OpenSearch, distinct texts | 2,100 | Best step of 10 s; an earlier search found 2,400 | 48 | 4,889 | 10.2 |
| 8fc4fda9, distinct texts | 16,500 | Held 600 s | 12 / 21 | 568 | 9.4 |
| 8fc4fda9, main job | 18,000 | Held 600 s | 14 / 24 | 538 | 9.7 |

At 18,000 a second, 754ae8b8 had taken 577 µs and missed. The highest rate lies between 18,000 and 21,000.
a4a4688 was not run again, and has never run for ten minutes, so its 450 µs in runs of a minute leave out the large merges.
