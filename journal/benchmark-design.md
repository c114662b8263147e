# Benchmark design

The benchmark decides what gets optimized, so a workload that is too easy, or a generator that hides
stalls, would mislead every later decision. All figures here come from a 32-core AMD EPYC virtual
machine on which builds and tests ran at the same time (load average 6 to 60). They show direction,
not more.

## The model stores no documents

Checking answers needs the expected corpus, and 20M listings are 20 GB. A listing is therefore a pure
function of the seed and its number, and a title change is a revision number. The expected state is
12 integers a listing.

Writes to a hot listing overlap, so the generator cannot know their order. Allowing one write in
flight a listing would fix that, but would make the generator wait for responses exactly where the
load is highest. Each field keeps the value with the highest acknowledged `_version` instead.

A delete is paired with a create in the same row. Without that, 600,000 updates a second would delete
most of 2M listings in one 120 s run, and a faster system would be measured on a different corpus.

## The first search texts were too easy

The first generator picked 1 to 4 words from a random title, which guarantees a hit. Counting the
matches on 1.5M to 2M loaded listings (500 searches each) showed the flaw: most title words are rare,
so the median search matched two listings.

| Texts | Full pages | Empty pages | Mean hits returned | Matches, median / mean |
|---|---|---|---|---|
| Words of a random title | 36% | 2% | 10.4 | 2 / 10,400 |
| Noun and common words of the category | 59% | 20% | 15.6 | 71 / 15,600 |
| The same, fewer rare words, long texts more often any-word (kept) | 71% | 11% | 18.6 | 288 / 14,700 |
| The kept design after 3M searches | 58% | 17% | 16.5 | 90 / 18,100 |

The last row is a known bias. 30% of texts must be new, and short common texts run out, so a faster
system sees somewhat emptier pages, though no fewer matches on average. It is stronger in `distinct`.

## Ranking is checked by dominance

Both systems may score with term statistics that lag or count deleted documents, so exact scores
cannot be demanded. A tolerance wide enough for that (10%) would hide a missing top hit, since one
more word in a title moves a score by about 4%. The check uses what holds under any positive term
weights: a listing whose term-frequency factor is at least as high for every word must rank higher.
Absolute scores get a separate, loose check.

Sampled searches would rarely see a single lost update, so the final comparison also sums price, stock
and popularity over the whole index. An accident tested the checks: one run started from a saved state
that lacked a few thousand applied updates, and `write-result`, `count`, `facets` and `final-state`
all failed.

## The generator was the limit twice

| Symptom | Cause | Change | After |
|---|---|---|---|
| Steps at 760 to 960 searches/s failed in their first second, with send lag p99 of 49 to 80 ms | Probably recompilation: the generator used over 2 cores then, and checks ran on the event loops | Checks on their own thread, and a 2 s unmeasured lead-in (not measured apart) | 9 to 23 ms at 900/s, on a busier machine |
| At 40,000 searches/s against constant responses, send lag p99 of 0.4 to 7.8 s | Heap growth: the first touch of a page is slow on this machine. The log showed no allocation stall. | A 3 GB heap, touched at start | 3.7 ms |

Transparent huge pages and a 2 GB initial heap, tried first, did not help: ZGC's heap is shared
memory, for which this kernel has huge pages off.

## OpenSearch 3.5 settings

3 nodes on 12 cores, 8 GB heaps, 3 copies, 2M listings. One run each unless two figures are given.

| Index | Bulk load, listings/s | Main job | CPU a search with its updates |
|---|---|---|---|
| 1 shard, document replication | 14,500 (cold JVM) | Best 10 s step: 716 and 671 searches/s | 6.1 to 7.9 ms |
| 1 shard, segment replication (kept) | 18,900 | 800/s for 15 s: p99 21 ms | 6.6 ms |
| 3 shards, segment replication | 27,000 | 800/s for 15 s: p99 1,868 ms | 12.9 ms |
| 3 shards, document replication | 19,400 | Not run | |

Segment replication is kept because replicas then do no indexing (468 s of CPU for the load, against
1,076 to 1,424 s) and it passed a rate that document replication missed. The evidence is thin: the
generator fell behind in the document-replication steps that missed, the 3-shard run was the first
search traffic on its index, and no rate here was confirmed for 120 s. Heap sizes were not compared.

Earlier experiments reached 1,100 to 2,000 searches/s with 700-byte listings and another query
generator. Those figures do not carry over to this workload.
