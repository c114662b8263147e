# The flat executor

[Sorted leads](sorted-leads.md) have since replaced its sorted prefixes, the rows are [in a file](forward-index-file.md), and heap leads come [from signatures](prebuilt-leads.md).

## Problem

A sub-request over 38M listings may take 75 µs at full size. Release 0.5.0 took about 370 on the machines of that run, and [tuning had stopped paying](leaf-search-cost.md).
A prototype of a second executor, with all its indexes on the heap and no checksums, took 29 µs where the general one took 123. Its indexes needed 400 bytes a listing.

## The machine

All figures below are CPU time on a shared Intel Xeon virtual machine with nested paging, beside other work that moved them by up to 25%. A C loop over huge pages:

| Array | Independent load, ns | Dependent load, ns |
|---|---|---|
| 8 MiB | 7 | 93 |
| 128 MiB | 15 | 154 |
| 512 MiB | 24 | 274 |
| 2 GiB | 76 | 319 |

So the page walk decides the cost of a random access, and a document's row costs about 150 ns where the prototype's machine took 30.

## Design

- **Indexes only propose.** Rows, columns and live documents decide, through the general executor's matchers, `Bm25` and `TopHits`. Paging, ties and further sort keys therefore needed no code.
- **It may give up,** for one clause in one leaf, at any candidate. The general executor continues from the threshold, and a set of the collected documents prevents duplicates. That one
  mechanism covers long fields, synonyms, a full cache, a build in progress and rare filters. The flat executor finishes every leaf of 97.5% of the main mix.
- **The forward index was on the heap at first, and is [now a file](forward-index-file.md).** The reasons for the heap: Disk is the scarcer resource at full size, a read needs no checksum, and it serves segments of every format before a finalization. It costs 30 bytes a
  listing for each field, and a build after each start, merge and change of co-occurrence files.
- **Only 65,535 terms have an id.** A rarer term has under about 1,000 postings, which a search decodes, and caches if it recurs.
- **Searches apply a column's updates once for all sorted prefixes,** since a row names the prefixes of its document. Each prefix used to scan the whole log of updates.
- **A prefix or a large heap lead is built once searches have spent its cost without it.** Nothing is evicted, so a full cache makes later terms slower, and never thrashes.

| Not built | Why |
|---|---|
| Buckets of all of a lead's documents by value, as in the prototype | 4 bytes a posting are 1.2 GB for each column. |
| A byte for each posting with the quantile of its value | An estimated tenth of the steady state, for 600 MB and a longer warm-up |
| Rows of a fixed length, without addresses | One cache miss in place of two, but 23% of the titles overflow 32 bytes. |
| Rows and signatures for long descriptions | 8 GB, and a Bloom filter of 100 terms is full. |

## What each change gained

Mean query µs on one thread, over 38M listings as one of 53 shards, in five leaves after 1M updates, and after 600,000 searches. One run each, so steps under 10% are within the noise; the work is counted for each search.

| Step | µs | Candidates | Rows read |
|---|---|---|---|
| The general executor, co-occurrence format 1, after 300,000 searches | 219 | | |
| The first flat executor, on that format | 207 | 1,257 | 504 |
| Format 2's keyword, repeat and adjacency sets; signatures in the buffer; cached rare terms; counting from the longest run | 123 | 577 | 91 |
| Scores from exact classes; a prefix of the whole leaf under a tight threshold; higher budgets | 120 | 565 | 77 |
| The prefix of a keyword filter | 115 | 536 | 76 |
| Before the last step, hiding from it the leads that do not fit a disk of 24 GB | 149 | 593 | 109 |

| Not kept | Result |
|---|---|
| Loading the term tables and leads of all leaves first, so that their cache misses overlap | 0.8%, with the variant drawn at random for each of 300,000 searches |
| A first batch of 3 more candidates than hits, in place of 12; chunks of a quarter of the size | Under 0.4%, by the same method |
| The JVM's default inlining limits | No change |
| Quickselect in place of a sort while a prefix is built | No faster than the JDK's sort |

## Against release 0.5.0

    bin/kavra bench shard --dir D --listings 38000000 --shards 53 --threads 3 --searches 200000 --rounds 4

Each release had its own co-occurrence files in full, in segments of 33M and 5M listings, and a heap of 14 GB. The runs alternated, and gave equal hashes of all answers. Query µs:

| Main mix | 0.5.0 | Now |
|---|---|---|
| Round 1 | 419 / 574 / 545 | 626 / 612 / 908 |
| Round 2 | 209 / 286 / 296 | 134 / 142 / 291 |
| Round 4 | 191 / 259 / 228 | 123 / 145 / 156 |
| Round 4, new texts | 233 / 316 / 278 | 137 / 160 / 171 |
| Round 4, p50 | 127 / 178 / 155 | 69 / 83 / 88 |
| Round 4, p99 | 1,188 / 1,542 / 1,364 | 841 / 990 / 1,085 |

A fetch adds 5 to 10 µs to both. **The goal of 75 µs is missed by a factor of two, and the first 200,000 searches are slower than before,** since they build the forward index while the general executor warms its own caches.

| Last round of other benchmarks | Runs | 0.5.0 | Now |
|---|---|---|---|
| `--mix POPULARITY --searches 100000` | 1 | 742 | 154 |
| `--mix PAGES --searches 4000 --rounds 2`, with four facets | 1 | 9,792 | 10,569 |
| `bench engine --threads 3 --searches 70000`: 2M listings with full descriptions, as the only shard | 2 | 203 / 148 | 151 / 122 |

With full descriptions, a quarter of the searches also match the description, whose clause the general executor runs.

On 40 machines, with 36M listings a shard and an earlier state of this executor, a search worker spent about 140 µs of a sub-request in the leaves. Its profile had the same shape as here.

## Roofline

An estimate for the mean search of that mix, with five hits and half of a count of 234:

| Cache lines | Needed | Read |
|---|---|---|
| Terms and leads, in five leaves | 30 | 100 |
| Sets | 20 | 250 |
| Documents, rows, columns and tie keys of the ranking | 30 | 700 |
| The count | 150 | 300 |

At 50 ns a line and 40 dependent loads, the floor is about 23 µs here. The executor is at five times that. Sorts by a column are a third of the searches and 45% of the time:

| Part of a query | Share, about |
|---|---|
| Ranking by score in the two large segments | 31% |
| Listing matches, and walking prefixes, for a sort | 20% |
| Building prefixes and leads, which ends after a few million searches | 10% |
| The general executor, mostly for sorts that start in the middle of a price range | 11% |
| Counts | 12% |
| The buffer and the small segments | 16% |

## Wrong guesses

- **That the forward index alone would give most of the gain.** On format 1 it gave nothing: 249 µs against 242, after 200,000 searches each. Each false candidate costs two page walks, so the gain came from the sets that remove candidates.
- **That the fixed cost was a chain of dependent lookups.** Overlapping them gained under 1%.
- **That the rows could take whatever room the cache had.** With a limit of 2.4 GB they left none for the prefixes of either executor, and a query took 287 µs. A field now gets rows only with a quarter
  more room to spare, and the general executor builds its own prefixes when the flat one cannot.

## What stays

No cache or tier of the general executor was deleted. It serves every search while rows are built, on nodes without room for them, and for facets, fuzzy words and long fields.

Facets do not use the flat executor. Their cost is that of reading four values of every match, which a faster ranking does not change.

## Tests

`FlatSearchTest` compares both executors and the naive model. Of ten faults that were put into the shortcuts on purpose, it found nine; the tenth, a skipped set that still counted as proof, got a test of its own.
