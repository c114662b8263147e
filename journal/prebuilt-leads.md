# Leads from signatures, and builds ahead of searches

## Problem

In the [full-size cluster](full-size-with-frames.md), a sub-request's query and fetch took 112 µs, against a goal of 75. Those nodes had one large segment each, and used the 4 GB of its 7.5 GB of co-occurrence files that fitted.
`bench shard` on such a shard of 38M listings showed that much of the cost was not the scan:

- A new copy's first 100,000 searches took 665 µs each, 63% of it in the general executor, which served every term that had no lead yet.
- After 600,000 searches, builds were still 22% of a query, and searches that the flat executor gave up 10%.
- The median was 56 µs. The slowest tenth of the searches took half of the time.

## Design

| Change | Why |
|---|---|
| A segment has a signature of 8 bytes for each document on the heap, and heap leads are built from these. | A build read a row of 64 bytes for each document. It is now cheap enough for a term's first search, and for every search while the cache is full. |
| After 32 sorts have lacked a sorted lead, a background task sorts every term that one document in 1,024 has. | Each frequent term's first sorts were slow, and its build delayed searches. A limit of one in 4,096 filled the cache. |
| The flat executor gives up after 60,000 candidates in place of 20,000, and after 40,000 of a count in place of 4,096. | The general executor first had to build its own structures for such a search. |
| A keyword filter without a set reads each candidate's stored ordinal. | Listing the keyword's documents cost more than the few candidates. |
| A shard that expects twice its share of the count limit stops at an even share. | The margin only covers shards that fall short. The coordinator still verifies the sum. |
| The search cache may use half of the heap while that is free, in place of 42%. | It was full on every node. |

No file and no message changed. The files of a 38M shard already fill a disk of 24 GB, so the new structures are on the heap, and a copy builds them in 30 to 60 s of background CPU time.

| File | Bytes a listing |
|---|---|
| Co-occurrence index of titles, and of descriptions | 112 and 87 |
| Sources | about 130 |
| Postings | 84 |
| Forward index | 64 |
| Documents | 55 |
| Columns, terms and ordinals | 25, 22 and 7 |

## Results

Both builds ran side by side in separate processes on the same four cores of a busy Intel Xeon virtual machine, which moves a figure by up to 40% between runs. The shard had 38M listings and 3.6 GB of co-occurrence files,
and took 0.25 updates a search. Each row is one run, and both builds gave equal hits, and equal counts up to 180.

| Query + fetch, mean CPU µs | Before | After |
|---|---|---|
| One of 53 shards, first 150,000 searches (query only) | 562 | 231 |
| One of 53, fourth 150,000 | 155 + 14 | 97 + 12 |
| One of 13, first 120,000 | 711 + 30 | 287 + 28 |
| One of 13, fourth 120,000 | 166 + 19 | 122 + 19 |

In the second row, the unchanged parser also took 19% less, so the gain is nearer a quarter than a third. The leaves that went to the general executor fell from 7,905 to 193, and the p99 from 1,484 to 590 µs.
While the machine was quiet, the new build took 74 to 80 µs and 8 to 10 for the fetch. **The goal of 75 µs is missed.**

Those figures came from a copy of the loop of `bench shard` with a profiler. In two alternating runs each of the command itself, the fourth round took 143 + 14 and 113 + 11 µs before, and 90 + 12 and 75 + 10 after.
The first round's query took 634 and 507 before, and 275 and 187 after.

    KAVRA_JAVA_OPTS=-Xmx12g bin/kavra bench shard --dir D --listings 38000000 --shards 53 --threads 4 --searches 150000 --rounds 4 --page-cache-gb 16.7

In one run of `bench node` on that shard, with two cores and 4,000 sub-requests a second, the whole process took 377 µs a sub-request in the second minute after the first search, and 330 in the next three.
One run of `bench shard --listings 19000000 --shards 13 --threads 3 --searches 150000 --rounds 4`, with complete co-occurrence files, took 114 + 22 µs in its first round and 62 + 12 in its fourth.

The next table has the fourth round of runs side by side with release 0.5.0, on 2M listings with `--description-percent 100 --shards 53 --threads 2`.
The answer hash now has a count only up to the shard's even share. With that change in both builds, the hashes were equal.

| Query, CPU µs | 0.5.0 | Now | Goal of half |
|---|---|---|---|
| The main mix, two runs | 87 / 94 | 65 / 69 | Missed |
| `--mix POPULARITY`, one run | 180 | 88 | Met |
| `--mix PAGES`, with facets, one run | 880 | 900 | Missed |

## Tests

`FlatSearchTest` runs the background builds between its searches, and passed 40 further seeds. Of nine faults that were put in on purpose, it found five.
The others needed titles of over 128 words, a phrase that starts a title with a word that has no id, and a keyword before the first stored one. It now has these, and finds all nine.

## What remains

A search reads about 300 candidates, 55 rows and 1,400 set members, which is about 1,000 cache lines at 35 ns each. Page faults do not matter: a real node had 20 major faults a second.
After 5 million searches, a query's time went to scoring candidates (16%), reading columns (10%), finding terms (11%), reading leads (8%) and their sets (8%), and the write buffer (10%). No single part is large.

| Tried or estimated | Result |
|---|---|
| Prefetching set blocks, decoding four gaps at once, a smaller first batch, other costs for rows and candidates | Each within 0.5 µs, in a randomized comparison inside one process |
| Score bounds for each term of the write buffer | 4.0% of a query against 3.9% |
| Exact sets in heap leads, or complete files for titles | Not built; an estimated 5 to 10% |
| Counts of a range from a sorted lead | Not built; an estimated 2% |
| Facets | Unchanged. On 38M listings a page takes about 13 ms, of which 47% reads columns. One record for all four values would save an estimated third. |

The general executor's caches stay, because they serve long fields, facets and segments without a forward index.
