# Range filters on columns that are being updated

## Problem

A search that counts its hits under a price or stock filter read the column for every match: one cache miss each, and 21% of query time together with sorts. An any-word search with a narrow price range never reaches the count limit, and took 1 to 3 ms at 7.8M listings.

## Options

Cache lines for 64 documents, at a density of 3%:

| Option | Lines | Verdict |
|---|---|---|
| Read the column | 1.6 | Kept for sparse matches. |
| One byte a document, by quantile | 1.1 | Not built. |
| Four bit slices | 0.8 | Not built. Every filter reads all four. |
| A bitmap for each of 16 bounds | 0.3 to 0.9 | Chosen (ba7e3f8). 2 bytes a document. |

Keeping the bitmaps current would cost the writer up to 15 cache misses an update, and they would need versions. Instead they never change. An update sets one bit in a bitmap of changed documents, and a search checks those in the column, with the documents of the two buckets at the ends of its range. A frequent value gets a bucket of its own, so `stock >= 1` has no such bucket. Once one document in 16 has changed, searches build a replacement, at an estimated 5 ns a document. The value index of [sorting.md](sorting.md) now has the same life cycle.

## Result

Query µs at 2M listings, second to fourth round, run at the same time: 134, 124 and 157 before; 115, 104 and 147 with the bitmaps and the split loops of [query-execution.md](query-execution.md#searching-in-place). The two were not measured apart. Any-word searches by relevance with a count, which gain most, went from 2.5 to 2.1 times the mean of all searches.

A sort by a column also turns its threshold into such a filter when its candidates are dense. With two other changes that gained 1%.
