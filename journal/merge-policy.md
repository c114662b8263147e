# How many segments a shard keeps

## Problem

Each partition of over 1M documents had segments of its own, so that it could move by hard link. A shard of
42M listings has five to ten such partitions, each with its own tiers of up to three segments. That is dozens of
leaves, and each costs a search about 10 µs however small it is, against a budget of 330 µs.

## Partitions share segments again

| Option | Leaves of a 42M shard | A move |
|---|---|---|
| Tiers for each partition | 25 to 45, estimated | Hard links |
| One segment for each partition, and shared ones for changes | 9 to 14 | Hard links and a small export |
| Shared segments only (chosen) | 2 to 4 | An export of the whole partition |

Searches run all the time, and moves a few times a year. [partition-export.md](partition-export.md) has what made exports affordable.

## The size ratio

A serving shard merges a segment with all smaller ones once those reach 1/R of its size. `kavra bench engine`
with 1.5M listings and 20 updates a search, three processes at once on a busy machine, means of rounds 2 to 13.
Fetch does not depend on the leaves, so it shows each process's speed.

| R | Leaves, with the buffer | Query, µs | Fetch, µs | Query ÷ fetch |
|---|---|---|---|---|
| 0.4, the old factor of four | 3 to 7 | 189 | 50 | 3.7 |
| 1 | 3 to 6 | 204 | 58 | 3.5 |
| 3 | 3 or 4 | 181 | 56 | 3.2 |

Flushes and merges rose from about 5 to 9.5 µs an update on that machine. On `small`, where each search
comes with two updates on three replicas, that cancels the gain. A shard of the full-size cluster has a
sixteenth of those updates for each sub-request, and there the gain remains.

A fixed R = 3 had a fault: it fired at 25% dead documents, before the dead share that each node draws, so all
replicas rewrote their largest segment together again. The ratio now follows from that share, and is 1.9 to 2.9.

Two clusters then ran `small` side by side on an idle machine, at 18,000 searches a second for 100 s, once:

| Ratio for all but the largest segment | Flush and merge, cores | Search workers, cores | CPU an operation, µs | Search p99, ms |
|---|---|---|---|---|
| About 2.3 (chosen) | 0.29 | 6.22 | 585 | 26 |
| About 0.6 | 0.16 | 6.40 | 583 | 50, with 1,076 answers of 429 |

## Sleeping merges

Merges sleep while searches queue. On a host with four runnable threads for each core, one node under 60,000 updates a
second went from 4 to 25 segments in four minutes, and those made searches queue more. The first fix exempted merges
of seven inputs or more, and was in that run. It failed because the two merges that were already running had few
inputs. A merge now checks the shard's current segment count. That run was not repeated.

## Bulk loads

R = 3 would write each document of a 42M load about ten times. A shard that grows fast therefore merges 16
segments at a time, without ordering them, and merges once more when the load ends. The rate of growth tells the
two states apart. The share of time spent in flushes would not depend on the machine, but it rises whenever
searches take the cores, which is the wrong moment to keep more segments.

Up to 30 leaves made the lookup of a new id 9% of a load. A Bloom filter of 11 bits an id took that to under 3%.

## Cheaper merges

| Change | Gain by itself |
|---|---|
| Renumbering and compacting postings in two loops | 21 to 26 ns a posting became 7 to 9. The loop had been 21% of a merge. |
| Merging the sorted runs of ordered inputs, and radix sort only for the rest | Sorting fell from 11% to 9% of a merge's profile |
| Classifying with one prefetch pass, and without the padding votes | 12% to 7% of the profile |
| Checking for cancellation every 256 steps | The check had been 2 to 5% |
| Not verifying the inputs as whole files | Not measured |

The first row surprised us. The loop was free of branches, so its cache misses should have overlapped. On
this processor a load seems to wait until the addresses of all earlier stores are known, and the store's index
depended on the previous miss.

Two things gained nothing. `Arrays.sort` on packed postings took 7 to 17 ns an element, against 7 to 14 for the
radix sort. Splitting the source compressor into three loops, with branches for literals, was slower than two.

## Disk and heap

The old rule let each merge take half of the free disk, and two could start on one measurement. A merge that
was waiting for space also never measured again, unless a flush came. Merges now reserve disk and heap from one budget for the node.

A segment could still grow so large that the free space no longer held its rewrite, because merges link
sources and a rewrite copied them. It is now [rewritten a few source files at a time](bug-segment-too-large-to-rewrite.md).

## Merging for the searches

The ratio above was tuned on 2M listings with two updates a search. A full node has 150M, and two searches an update. There the old rule lets
the second segment grow to 45M documents.

What a further leaf costs was measured on release 0.3.0, as one of 13 shards: the same searches on the first one, two and three leaves of one
snapshot, in turns of 1,000, each with its own cache. One run on a busy machine.

| Leaf | 59,000 documents | 470,000 | 20M | Buffer of 2,400 | Buffer of 21,000 |
|---|---|---|---|---|---|
| µs a search | 10.7 | 17.6 | 185 to 199, with parsing and fetch | 8.2 | 11.2 |

That fits 8 + 20 × (millions of documents)^0.7 µs. With it, and 4.6 µs of CPU and 150 bytes for each merged document, a script simulated two days of
150M listings with 50,000 searches and 22,500 updates a second (2,400 new documents, which replace uniformly chosen ones). These rows are simulated, not measured:

| Policy | Segments, mean / most | µs a search above one segment | Cores: those searches + merges | Full merge every | Merges write, TB a day |
|---|---|---|---|---|---|
| 30% (release 0.3.0) | 4.8 / 7 | 243 | 12.2 + 0.1 | 7 h | 0.35 |
| 5% | 2.8 / 3 | 65 | 3.3 + 0.5 | 54 min | 1.3 |
| When repaid at 600 ns a written byte | 3.9 / 6 | 86 | 4.3 + 0.3 | 64 min | 0.75 |
| At 300 | 3.3 / 5 | 62 | 3.1 + 0.4 | 40 min | 1.1 |
| At 150 (chosen) | 2.8 / 4 | 45 | 2.3 + 0.6 | 25 min | 1.7 |
| At 75 | 2.6 / 3 | 34 | 1.7 + 0.9 | 16 min | 2.5 |
| At 30, the CPU alone | 2.1 / 3 | 22 | 1.1 + 1.6 | 9 min | 4.5 |

"Repaid" is the rule of renting or buying: merge once the searches that a segment has had, times what the merge would now save each, exceed its cost.
A fixed 5% gets most of the gain here, but makes an index that nobody searches write as much. At 5,000 searches a second the chosen rule
merges fully every 2 h and writes 0.5 TB a day; with none it is the old rule.

The sum is flat from 30 to 150. We took the upper end for what the simulation omits: a new segment has empty caches, and a disk wears.
We had expected the number of segments to matter most. It is the size of the second one: its fixed cost is 8 µs, and 45M documents cost 290.

The co-occurrence file came later, and doubles what a large merge writes. Its bytes count at the same price, so by this model full merges are about 40 minutes apart.
