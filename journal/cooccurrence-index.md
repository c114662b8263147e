# An index of co-occurring terms

## Problem

Forty nodes allow 350 µs of query and fetch for a sub-request over 150M listings. Release 0.3.0 took about 800 in four segments, and its
profile had no hot spot. A third of the texts are new, so caches of texts cannot close the gap.

## Roofline

A C loop on the shared AMD EPYC virtual machine of all figures below, over 4 GiB:

| Access | Huge pages | 4 KiB pages |
|---|---|---|
| Dependent load | 309 ns | 434 ns |
| Independent random load | 13 ns | 23 ns |
| Next line of a stream | 2 ns | 2 ns |

So the cost of a search is about its number of random lines. A word of one topic has some 60,000 postings in 150M listings. The
[document order](clustering.md) puts 92% of them into 400 blocks, but the other 4,500 each cost a probe of every other word. Two words that belong to
no topic have no locality at all: their bitmaps are 19 MB each. The fewest lines that prove a page are those of the *matches*: about 1,400 for such a
word with a general one, and under 100 for three words. No reading of single-term postings gets there.

## Options

Query µs in `kavra bench shard`, after 400,000 to 2M searches on several threads, beside other work. One run each; the machine moves a figure by about 10%.
Every variant at 42M gave release 0.3.0's hash of all hits, scores and counts for the first 300,000 searches.

| Design | 42M | Cache | 150M | Cache |
|---|---|---|---|---|
| 0.3.0, one segment | 292 | 0.6 GB | 1,035 | 1.4 GB |
| A: Bloom signatures along the postings, built by searches (49b5f5ba) | 282 | 3.8 GB, full | | |
| A with no limit on the cache | 161 | 7.9 GB | | |
| B: exact pairs on the heap, built by searches (cc50bc7d) | 179 | 7.7 GB | 426 | 17.5 GB |
| **C: exact pairs in a file, written by merges** | 151 | 1.3 GB | 331 | 4.5 GB |

All three rows include the [sorted prefixes](sorting.md#prefixes-of-terms). C's figures are from before the changes to counting below.

**A** gave each document a 57-bit Bloom filter of its terms, and stored those bit-sliced along each term's postings. A test for another word read four
bits a posting. The slices cost 1% of the time, as planned, but about 5% of the postings passed falsely, and each had to be probed. A mean search
evaluated 236 documents to rank four.

**B** replaced the filter with a small inverted index for each term. Ten bits for each co-occurrence are about what the filter took, and they are exact.
It needed a forward index of each field, 2.9 GB at 150M, only to build further lists. A list cost as much to build as 15 to 60 searches without it, so
rarely searched terms never repaid theirs, and fell back. After 2.4M searches, builds still took 12% of the time. Worse, every large merge
would have put the node back at three times the cost for minutes.

**C** is B's structure, written once by the merge. Only the pages that searches touch need memory, nothing is copied by the collector, a restart and a
copied replica have it at once, and the forward index is freed with the merge.

| Not built | Why |
|---|---|
| Pairs as terms of the dictionary | About 100M distinct pairs, and a document number costs twice a position. |
| A cache of the pairs that were searched | About 3M pairs at 300 µs each to fill, again after every merge |
| A file outside the checkpoint, rebuilt at each start | It needs no feature version, but a restart would cost 14 core-minutes, and its disk space would be unaccounted. |
| Keyword filters as leads (A had them) | 1.6 GB for each field, for 4% of the searches |

## Design

- The lead is the rarest word, so a term lists only more frequent ones. Each pair is stored once.
- Positions are ordered by the lead's frequency, the highest frequency of the others, and the length. A run's bound is then nearly its score.
- The index only proposes candidates with upper bounds. The existing scorers compute every score, so there is still one implementation of BM25.
- An intersection is exact, and takes the place of its terms inside any `Conjunction`. Counts, sorts, facets, phrases and functions use it unchanged.
- A count reads the matches in the order of the index and stops at its limit. The first version listed and sorted them all: 23,000 documents
  for a noun and a general word under a category filter, whose correlation the estimate missed. Counts without an index now read dense blocks first.

## Result

[search.md](../docs/internals/shard-search.md#measuring) has the alternating runs of 43f4280f against 0.3.0 at 150M. The file was added to that shard by calling
the writer directly, and lay in tmpfs. The third round cost a quarter more than the fourth, so longer runs checked which of them is the steady state.
Each row is one run, with query µs by round. Fetches took 13 to 19 µs from the third round on.

| Mix | Searches a round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Main | 200,000 | 1,652 | 488 | 400 | 320 | 288 | 313 | 304 | 298 | 289 | 276 |
| No repeated text | 150,000 | 2,072 | 547 | 530 | 394 | 321 | 315 | 315 | 325 | | |
| The same, an earlier run | 150,000 | 1,928 | 505 | 478 | | | | | | | |
| The same, release 0.3.0 | 150,000 | 2,708 | 1,692 | 1,009 | | | | | | | |

The last two runs gave equal hashes. The cache never filled, so these runs show no eviction.

A quiet 32-core machine then ran 0.3.0's engine and 7636190a alternately. Its 42M listings lay as the load had left them, in segments of 37M and 5M, and
missed the goal of 170 µs that the single segment above met. All six runs gave one hash. The shard's rounds overlapped the start of `bench small`.

| Benchmark | 0.3.0 | 7636190a |
|---|---|---|
| `shard`, 42M, third round: query µs | 346 / 344 / 325 | 192 / 196 / 189 |
| The same, new texts | 478 / 476 / 450 | 236 / 241 / 233 |
| The same, repeated texts | 257 / 257 / 242 | 162 / 165 / 160 |
| `small` at 18,000 searches a second: server µs for a search | 525 / 534 / 526 | 540 / 542 / 552 |
| The same, search p99 in ms | 10.7 / 56.3 / 10.5 | 12.2 / 11.5 / 13.6 |

So the small cluster gains nothing, and loses 3%. That was not profiled.

## Cost

| Listings | Fields | File | Bytes a listing | CPU to write |
|---|---|---|---|---|
| 2M, full descriptions | Title | 80 MB | 40 | |
| 42M, descriptions at 10% | Title and description | 5.6 GB | 133 | 200 s |
| 150M, descriptions at 10% | Title and description | 25 GB | 167 | 815 s |

The rest of the 150M merge takes about 500 s, and the rest of the shard 51 GB. A field of over 20 tokens gets no index, so real descriptions cost
nothing, and gain nothing. At 2M listings as the only shard, the index alone takes a query from 156 to 142 µs.

The first writer assumed 40 bytes of heap for each document of a lead, and reserved nothing for the forward index. Building the forward index now counts each lead's pairs, which
costs one addition a posting. A lead whose pairs do not fit the merge's steps gets no index, and a merge that cannot reserve the forward index writes no file.

## Writing the file alone

A segment got the file only by a rewrite, so on a half-full disk it [never did](quarter-size.md).

| Option | Verdict |
|---|---|
| Add the file to the open segment | Not built. It keeps the caches, but makes a segment mutable, and cannot unmap the file while searches read it. |
| A new segment of hard links, which shares the columns | Chosen. Documents keep their numbers, so concurrent writes need no copy. The caches start empty, and the next checkpoint writes all columns. |

Only a checkpoint makes the file durable; after an earlier crash it is written again. Reading the code showed two further problems:

- Snapshots share blobs by file id, and that id was the segment's. Two copies of a segment can now write different files, so the id includes the file's random seed.
- The file could take the space that the removal of dead documents needs later. If a due rewrite fits only without the file, the same task removes it first.

`OptionalIndexTaskTest` covers these on 4,000 documents. The task was not timed on a large segment.

## Rare words and phrases

At 42M listings in two segments, a query took 393, 205, 210, 179, 175, 154, 156 and 174 µs in successive rounds of 200,000 searches, on a busy machine. Its profile
was flat: tiers 26%, scans 17%, counts 13%, looking terms up 12%, and no method over 9%. Three changes followed. The figures are from one pair of simultaneous runs with the
limits of one of 13 shards, which gave equal answers. All other searches were 3% faster in the second process too.

| Change | Searches | Before, µs | After, µs | Probes |
|---|---|---|---|---|
| A rare lead probes only the other words, and its tiers give the documents with that word alone | Any of three or more words, by relevance | 381 | 334 | 6,970 to 4,490 |
| A recurring phrase is cached if the intersection of its words is small, and built from that | Two-word phrases, by relevance / by a column | 589 / 696 | 554 / 582 | |
| The binary searches of a batch in a list take their steps together | | | Not measured alone | |

Together that is about 2% of the mean. We had expected 10%. Both kinds grow with the segment, but 150M was not measured.

## Wrong guesses

- **That the slices would give five times.** The estimate priced a probe at 5 ns. It is 11 in a bitmap and about 28 in a checked list.
- **That the lists would take 4 GB at 42M.** Counting only the terms of common searches missed the words that phrases draw from whole titles.
- **That the file would take 19 GB.** Mid-frequency words have thousands of pairs with a few members each, and every pair has 8 bytes of overhead.
- **That copying each row once, in place of two gathers, would speed up the writer.** No gain was visible between 42M without it and 150M with it.

## Untried

- One record for the small pairs of 16 neighbouring terms: an estimated fifth of the file.
- Choosing the indexed fields by the searches that they get.
- Any-word searches with a word below one document in 32,768 still probe the other words with all its documents.
- Looking all terms of a search up together, so that their cache misses overlap: an estimated 2%.
- Counting a phrase of two frequent words still compares positions in ten times as many documents as it counts.
- Fuzzy words and `tie_breaker` have no `ScoreSum`, and function scores use only the intersection.
- A ranking under a rare keyword filter still evaluates about 900 candidates. Only its enumeration lets the filter lead, which cut the documents listed for such
  searches from 4,700 to 1,900.
