# Postings format

## Problem

Segments had Lucene's postings, and the executor decoded a whole list into a heap cache before it read any of it ([search-caches.md](search-caches.md)). That cache took 274 of a listing's 387 heap bytes, and without it a query took 1,834 µs instead of 138, so a cold node, a new segment and a rare term were all slow. Under the main job, Lucene's postings writer also took 13% of all CPU, and the cache's removals and old-to-young references another 7%.

## Options

| Option | Verdict |
|---|---|
| The decoded arrays in a second, mapped file | Not built. About 8 bytes a posting on top of Lucene's files, and merges get slower. |
| Lucene's skip lists and block decoding, without a cache | Not built. A probe decodes a block of 128 postings, and the executor makes thousands of probes. |
| Elias-Fano | Not built. It is the smallest, but a probe needs a select, which is fast only with x86's `pdep`. |
| Bitmaps, and 16-bit lists with a directory, read in place | Chosen (6fbbb33). |

## The format

- **A set of documents** is a bitmap from one document in 64, a list of 16-bit members below that, and packed gaps if it has at most 48 members or under one document in 8,192. A search decodes gaps whole. A field of more than 40 tokens on average gets bitmaps only from one in 24, and directories a quarter as large.
- **A list's directory** has one long for 32 cells: a rank, and a bit for each cell that has a member. One load rejects most documents, and for the others gives a rank from which four members are compared in one long.
- **Frequencies are not stored.** About 95% of postings occur once in their document. Each posting has one position, by rank. The documents that repeat the term are a second set, whose ranks locate the later positions, and their number is the frequency. So scoring probes a set that is usually tiny or empty, and needs no rank in the large one.
- **Lengths** are packed by document, 5 bits for a title, and shared by all terms. The cache had a copy in each posting.
- **Tiers** are written with the term. Long fields get them too, for the best 3% of documents.
- **Terms** have a hash table beside their sorted records. A lookup is three dependent cache misses, overlapped across segments.

A merge concatenates arrays, renumbers them and packs them. There is no call for each position.

## Results

`kavra bench engine`, 2M listings. The answer hashes of every round equal those of the old format.

| | Lucene's postings and the cache | In place |
|---|---|---|
| Search cache after 120,000 searches | 470 MiB | 28 MiB |
| Postings on disk, a listing | 271 B in a segment of 1.6M | 394 B |
| Query µs, first 40,000 searches of a new JVM | 242 | 213 |
| Query µs, next three rounds, at the same time | 165, 159, 121 | 171, 150, 126 |

An earlier pair of runs had 103 µs for the old format and 133 for the new one in the second round, on different cores. So **on a warm engine the format alone gained nothing**: a hit in the old cache was as good as a mapped file. It removed the memory, the misses and the merge cost. [query-execution.md](query-execution.md) has what made warm searches faster.

## Wrong guesses

- **The first comparison showed 164 against 89 µs.** The old build had run with the load generator's JVM options, ZGC without huge pages, and the new one with a node's. `bench engine` now uses a node's.
- **`MemorySegment` checks were expected to cost.** A cached bitmap probe took 1.37 ns on a `long[]`, 1.43 on a `LongBuffer`, 1.63 on a segment and 1.70 on an unchecked global segment. The checked form stayed, so a damaged file or a late read throws instead of crashing the JVM.
- **`ByteBuffer` was expected to be faster before C2 compiles a loop**, as on a new node or one with C1 alone. With windows of 1 GiB (87bb198) queries took 384 µs against 345 under C1, and 151, 159 and 165 against 144, 143 and 148 under C2.
- **A constant for the empty set could deadlock.** `DocumentSet` created a subclass in its static initializer. Error Prone said so, and the warning was first suppressed by mistake.

## Version 2

The sets described here were replaced by [block postings](block-postings.md). Repeats, positions and tiers kept their design.
