# Sorting on a column that is being updated

## Problem

A third of searches sort by price or popularity. Reading the value of every match costs a cache miss each, and any-word searches have up to hundreds of thousands of matches: they took 820 to 940 µs, and were a fifth of all query time. Prices change tens of thousands of times a second, so a sorted structure cannot be rebuilt for each snapshot.

## Options

| Option | Verdict |
|---|---|
| Skip 64-document blocks by their minimum and maximum | The first plan, dropped before it was built. "Price from 50, ascending" skips nothing, since nearly every block has a price below 50. The bounds also only widen as updates arrive. |
| A sorted run, and a log of changes that searches replay | Not built. The log must be bounded, so a shard with many updates and few searches rebuilds the run for every search. |
| Buckets by value, which updates only append to | Chosen. |

An update appends the document to the bucket of its new value and removes nothing. A bucket then lists a superset of its documents for every snapshot, so the index needs no versions. A search walks buckets from the best value, or from the bound of its own range filter, probes the query with each, and reads the real value of the matches. It is done when the next bucket is past the last hit.

With M matches in N documents, the walk visits about k·N/M documents and the scan M, so the walk is chosen from about √(k·N) matches: 8,000 at 2M listings. The estimate is wrong when the query and the value are correlated, as with the cheapest item of an expensive category, so the walk gives up once it has cost as much as the scan.

No thread is set aside to build the index. A search that would have used it spends twice its own scan's cost on it, at most 0.4 ms, and then scans. A column that is never sorted on has no index, and pays one memory fence an update. The index was at first discarded after as many updates as it has documents. Now searches build a replacement after half as many, and use the old one meanwhile.

## Result

Mean query µs by kind, without a hit count, 2M listings. The two runs had fetch times of 75 and 63 µs, so about a sixth of each difference is the machine.

| Sorted by a column | Scan | Value index |
|---|---|---|
| All words | 156 | 75 |
| Any word | 819 | 153 |
| Several fields | 358 | 185 |
| Phrase | 216 | 122 |

## Ties

Titles of equal length score alike, so thousands of hits can tie, and the tie key (a hash of `_id`) is a cache miss each. The collector keeps a heap of sort keys alone, appends candidates to arrays, and reads tie keys only when ties fill the arrays, or at the end. Ordering a segment's documents by tie key would remove those reads, but merges would have to reorder postings.

## Prefixes of terms

At 150M listings the worst case of the two plans above is about 60,000 matches, which is what one or two words have. The walk also fails in six of seven
categories, whose prices start above the cheapest of all.

| Option | Verdict |
|---|---|
| Candidate lists by text, filters and sort | Not built. New texts get nothing, and most large match sets belong to single terms. |
| A value index for each range of blocks | Not built. The postings outside a term's topic touch every range. |
| The first sixteenth of each term's documents, by column and direction | Chosen. A conjunction walks its rarest term, and a disjunction merges all. |

The writer does not know a document's terms, so it appends each update to a ring, and a reader applies those since the prefix's last use. That costs the
update rate times the number of prefixes in use. A prefix that the ring has overrun counts as missing.

The first rules built a prefix whenever that cost half a scan. At 2M listings with two updates a search, queries then took 142 µs against 128 without
prefixes. With a ring four times as long, an immediate build only under 60 µs, and a use only above 30 µs a term, they took 136 against 134.

A sort whose range filter excludes the best values gains nothing. Those are 5% of the searches and took 14% of the time at 150M.
