# The write path under sustained load

Three set-ups gave these figures. Unless a row says otherwise, each is one run.

| Name | Set-up |
|---|---|
| Idle | `small` on an idle 32-core virtual machine, with 12 cores for the nodes |
| Separate | Three virtual machines with 4 cores for each node, behind a user-space tunnel. Their speeds differed by up to 2.5 times, and the network stalled for up to 400 ms after large files were deleted. |
| Embedded | One engine with 2M listings in the benchmark's process, on a machine with a load average of 15 to 35. Variants ran at the same time. |

On all of them a random read past 2 MB costs 15 to 27 ns if reads overlap, and 180 to 430 ns if they depend on each other.

## What a long run adds to a short one

Embedded, six updates for each search, as on a replica of the main job. Microseconds a search, in rounds whose fetch took 88 to 98 µs:

| Leaves, in thousands of documents | Largest segment | Other segments | Growing chunk |
|---|---|---|---|
| 1,968 + 62 + 3 | 148 | 17 | 28 |
| 1,968 + 227 + 30 + 25 | 135 | 37 | 26 |
| 1,968 + 613 + 30 + 23 | 142 | 56 | 27 |
| 2,136 + 30 + 12, soon after the large merge | 158 | 12 | 24 |

So a query costs about 15% more at the end of a merge cycle, and each further small segment adds 10 to 15 µs. We had suspected the empty
caches after the large merge, which cost about 10% for a short time. Flushes and merges take 11 µs an update, or 67 µs a search, and a third of
that is the large merge, which a run of 60 s after a load never reaches. On Separate, the statistics scan was 2% of one node's CPU.
It and the flushes were the background work that never gave way to searches. Both do now.

### Larger chunks: less gain than expected

| Embedded, 7M updates, µs an update | Apply | Flush and merge |
|---|---|---|
| Before | 7.3 | 13.7 |
| A document's new number and length in one table; the ranks of ordered segments reused; slices of buffered lists prefetched | 7.3 | 11.7 |
| Those, with chunks of 131,072 documents that are ordered as they are flushed | 7.7 | 9.1 |

The old code took 11.2 in another run, so the second row's gain is within the noise. In the profiles, building tiers fell from 7.4% of the background work to 4.7%.
The third row looked like a clear gain, until we added the searches:

| Embedded, 500,000 searches and 3M updates; chunk size | Query ÷ fetch | All CPU ÷ fetch | Young pauses, median / 90th percentile, ms |
|---|---|---|---|
| 32,768 | 2.67 | 6.79 | 6.8 / 36 |
| 65,536 (about what the chosen 10 s gives on the main job) | 2.65 | 6.80 | 7.3 / 44 |
| 131,072 | 2.74 | 6.75 | 11.8 / 57 |

Fetch does not depend on the variant, so it measures each process's speed. Total CPU is flat, because a growing chunk has no cached
rankings or column indexes. What remains is half as many flushes.

### Bitmaps of the growing chunk

Each cached term of the growing chunk had two bitmaps of the whole chunk, which the cache did not count and which were copied at each growth.
Their total grows with the square of the chunk's size. A term now has a bitmap only from a density of 1 in 256, and is charged again when it doubles.
With chunks of 131,072, the mean young pause fell from 57 to 37 ms (Embedded, two collector threads). Caching only terms of a density of 1 in 400 changed nothing more.

## What a title update costs

Embedded, µs on one replica for each rewritten listing, before the changes above:

| Read and patch the source | Parse | Analyse | Term ids | Postings | Store, field totals | Flush | Small merges | Large merge |
|---|---|---|---|---|---|---|---|---|
| 9 | 3 | 5 | 7 | 6 | 4 | About 24 | About 33 | About 32 |

Reusing the description's tokens would remove only analysis, 4% of the total, and would need a stored token list. Most of the cost is renumbering its postings,
which only a design that leaves them in the old segment avoids. [storage-speed.md](storage-speed.md#why-a-title-change-still-rewrites-the-document) lists those designs. We estimated again,
and again built none: an overlay makes the quarter of searches that read descriptions search each segment twice, which is about what it saves on `small`, and a full-size
shard has a fiftieth of those updates for each search. A patch now stops scanning the source at its last changed member; that was not timed alone.

## Updates alone

On Separate at 150,000 a second, mean latency was 130 to 200 ms with a third of the CPU idle. With two entries in flight, an entry is half of what arrives in one round
trip, and the round trip grows with the entry. So entries grew to 512 KB. Each append also waited on the writer thread behind a run of 512 KB.

| Separate, settings in turns of 10 s, with the fastest node as the leader | Mean latency of each turn, ms |
|---|---|
| Before | 35, 72, 31, 43, 35 |
| One more entry in flight for each 32 KB that wait; runs of 128 KB | 22, 54, 37, 34, 32 |
| That, and appends that do not queue again on the writer thread (chosen) | 25, 36, 14, 31 |
| Entries and runs of 64 KB | 31, 47, 21, 54 |
| A second preparing helper | 30, 40, 20, 31, 26 |

Smaller entries never woke the postings helper, so the writer spent a quarter of each run inverting tokens. Now the term stage's helper does that, and the share is 15%.
Syncing segments every 2 MiB instead of 8 changed nothing.

| Idle | Median / p99, ms | CPU an update, µs |
|---|---|---|
| 220,000 a second for 15 s; the p99 of its three windows was 84, 28 and 25 | 7 / 51 | 26 |
| 280,000 a second for 125 s, with no error, and merges sleeping in two turns of three | 19 / 289 | 33 |

In the second run, mean latency was 128, 22, 74 and 82 ms in turns without sleeping merges, and 44, 16, 24 and 13 with them. That prototype slept after each large run.
The shipped `WriterActivity` detects a period without gaps instead, and **was not measured at that rate**. The target of 280,000 within 50 ms is missed: applying takes 72 to 85% of the
writer's time, and the benchmark bursts to 1.5 times its rate.

## Wide clusters

A bulk of 100 updates has writes for 47 of 53 shards, and each of 160 coordinators gets 19 bulks a second. So a coordinator has nothing to combine within 10 ms.

| Option | Result |
|---|---|
| Entries up to 10 ms apart when they have batches of many coordinators | Built. In the simulation, 14 coordinators make at most 130 entries a second, against 216. Each entry is three fsyncs and eight messages. |
| Small batches do not wake the writer while an entry is in flight | Built. Two local runs with 18 nodes saturated their cores, and showed no difference in CPU for either change. |
| Relays that each collect the batches of seven shards | Not built. It would cut 282,000 messages a second to about 74,000, for a further hop in every write. The target's searches send 8 million. |

## Title storm and backlog

Idle, 16 GB heaps, 10,800 searches a second, before the bitmaps were fixed:

| Phase | Search p99, ms | Write p99, ms | CPU an operation, µs |
|---|---|---|---|
| Empty buffer | 5 | 12 | 544 |
| 30,000 updates a second, mostly titles, with indexing paused ([before](pauses.md#where-it-stands): 187, 99, 978) | 69 | 79 | 899 |
| The same for 90 s, while 3M buffered documents drain; 18,105 searches got 429 | 71 | 126 | 1,024 |
| Its last 40 s, after the drain, in windows of 5 s | 17 to 38 | 37 to 66 | |
| The storm under the serving merge policy, not the loading one | 101 | 62 | 1,064 |

Collector pauses had a median of 23 ms and a maximum of 65, which led to the bitmaps above.

The heap was too small for the scenario. At 3.08M documents the buffer reached its limit, the generator could not rewrite the listings whose writes had got 429, and the scenario stopped.
It saved its expected state all the same, and the next two commands reported wrong answers. A [repetition](bug-mismatches-after-full-buffer.md) confirmed that cause.
The same sequence below the limit, on Separate, matched the naive model. The generator now saves no state after a failed repair.
A later storm on 200,000 listings held the buffer at its limit until 378,128 updates had got 429, and resumed indexing before the repairs. It matched the naive model too.

Separate, 14 GB heaps, 4,200 searches a second, after the bitmaps were fixed. Every limit that includes writes is missed:

| Phase | Search p99, ms | Write p99, ms |
|---|---|---|
| Empty buffer | 21 | 38 |
| The storm, with indexing paused; 6,810 searches got 429 | 92 | 606 |
| 3M documents buffered | 46 | 91 |
| Draining, for 106 s | 59 | 121 |
| The storm for 60 s, with indexing; 49,000 updates got 429 | 84 | 2,261 |

The naive model found no wrong answer. The storm's median write took 88 and 206 ms, against 44 and 46 ms on the same machines with a build half an hour older, and with a third of the
leader's CPU idle. That difference is not explained. Young pauses during the backlog were still 25 to 46 ms, against 11 to 20 without it, so the bitmaps were not their main cause.
Copying took most of a pause in the older run; the cached postings of the chunks are the next suspect.

Chunks now grow with the backlog. Embedded, 3M buffered documents make 13 leaves in 5.3 GiB, where chunks of 131,072 made about 25.

## Bulk load and disk

Three nodes on nine reserved cores of a machine with a load average of 30 to 47, 3 GB heaps, 2M listings, alternating:

| | a4a4688 | This version |
|---|---|---|
| Listings a second | 45,252 / 44,017 / 42,120 | 52,071 / 50,653 / 48,479 |
| CPU of the nodes, s | 348 / 370 / 379 | 297 / 313 / 320 |

This version also merges for about 30 s after the load.

On Separate, 20M listings loaded at 37,563 a second, and merges ran for another 209 s. The three data directories then had 18.8, 18.8 and 20.3 GB, or 57.9 GB against the target of 64.
Each peaked at 23 to 23.6 GB. The disks had 26 GB free, which limited the merges, and left three or four segments. No update load followed.
