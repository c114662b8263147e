# Vector search

[The manual](../docs/internals/vectors.md) describes the mechanism. This entry has the reasons, and what is missing.

## An inverted file, and not a graph

A graph depends on the order of its inserts, so copies answer differently and every merge changes hits. An insert into Lucene's took 871 µs at 1M vectors, against 24 µs for a row and two entries.
A filter also disconnects a graph, whereas an inverted file only reads further cells.

## The rank is a function of one document

The first design probed a number of cells, kept the best estimates, and rescored those. Each of those cutoffs depends on the other documents of the shard, so the hits would change with the shards, the merges and the strategy for a filter.

Here each cutoff is a cap on the document's own rank: the bound of its entry, and the limit of its cell. A search then finds exactly the best ranks, in any order of work. That has several consequences.

- Cell files are only an accelerator. A replica without them gives the same answer more slowly, so the log needs no cells and no codebook version, and an activation needs no agreement of the replicas.
- A leaf may list the matches of a rare filter, and a buffer chunk may assign its cells late.
- The number of probes adapts to the query and the filter, because it follows from the k-th rank.
- The query's own cell has no limit. Otherwise a vector far from every centroid would not find itself.

## The constants

They were chosen on 18,623 product titles embedded with all-MiniLM-L6-v2, and on 1M mixtures of such embeddings, by the entries that a search reads at the same lowest recall over all filters.

| Choice | Entries for a `k` of 10, at 1M | On the titles |
|---|---|---|
| 4√N cells, with the limit's offset in deviations of the query's similarities to the parents | 16,300 | 816 |
| 4√N cells, with a constant offset | 14,000 | 626 |
| **8√N cells, with a constant offset** | **8,300** | **473** |

Raising the margin of a bound from 1.2 to 1.6 deviations added 0.01 of recall at almost no cost. A margin of 2.2 adds at most 0.004.

The offset is calibrated on held-out documents, so that vectors without clusters get slow searches and not a low recall. That alone gave a recall of 0.88 on the titles, because queries lie further from the centroids than documents do.
It therefore has a floor. **The floor comes from one model.** Calibrating on the queries that an index receives would remove that assumption.

## Queries that are far from the catalog

The first constants, a gain of 1.2 and a floor of 0.08, gave at least 0.958 to the queries that Chorus wrote for this catalog. Queries of Amazon's shoppers, few of which match a product, had a recall at 10 of only 0.89 on the titles and 0.94 at 1M.
Their best centroid is hardly better than the next ones, so the spread of a cell's rows decides, and that grows with its radius. In the first tuning a radius had saved only 3 to 5%, and had been rejected.

Each form of the limit was tuned to a lowest recall of 0.955 over both sets of queries, six filters and both `k`. The cost is the geometric mean of the entries that eight of those cases read, in thousands.

| Limit | Floor and cost on the titles | At 1M |
|---|---|---|
| Gain 1.2 | 0.137, 5.6 | 0.096, 32.1 |
| The same, with a larger offset if the query's own cell is far | 0.116, 5.3 | 0.080, 30.9 |
| A gain that grows if the query's own cell is far | 0.127, 5.2 | 0.088, 31.3 |
| Gain 1.2, and 0.3 of the cell's excess radius | 0.096, 4.0 | 0.084, 29.5 |
| **Gain 1.1, and 0.3 of the cell's excess radius** | **0.106, 4.1** | **0.100, 28.1** |

The last is also the one whose floor hardly depends on the size. It ships with a floor of 0.11.

## Routing on the coordinator

A scan of the codebook takes about 5 ns a cell, so 2 ms at 2 billion vectors, and every shard repeated it. The coordinator now sends the first 296 to 4,096 cells with their bounds.
A shard that needs more, or that lists the matches of a rare filter, scans as before, so no answer depends on the route; `NeighborSearchTest` gives half of its searches a route of random length. The gain was not measured at that size.
Ranking only the cells of the nearest parents would also spare the coordinator the scan, but needs a limit for parents, and costs recall.

## Two rounds

`k` counts the whole index, so the neighbors must be known before a `bool`, a facet or a `collapse` can use them. Selecting them first and rewriting the query keeps every other feature unchanged.
It costs a second round, and a window in which a neighbor can change, which the shards detect by the row's checksum.
At first only the first query round handled that, and a fault run showed a client getting the internal 409 from a later one. `VectorSearchIT.searchesSucceedWhileTheirNeighborsAreReplaced` covers it.
The fourth attempt at first omitted a neighbor that had been deleted or had left the filter, which gave fewer than `k` hits. It now fails with 503. `NeighborSearchTest.writeBetweenTheSelectionAndTheQueryIsDetected` covers the shard's part; no test reaches the coordinator's limit.

## The vector stays in the source record

Rebuilding `_source` from 8 bits would not return what was sent. A file of its own for the text would need its own links, copies and lengths in every merge and budget.
Moving the text to the end of the record spares a hit the decoding and the JSON filter, but its bytes share pages with the other fields.

## The cost to the main job

Keyword searches with updates took 20% more CPU on an index with vectors. A profile of one node showed these causes.

| Cause | Change | Samples for 1,000 searches, before and after; without vectors |
|---|---|---|
| A hit that omits its vector stopped decoding only after a batch of 256 codes, and the `_source` filter decoded every name. | Batches of 24 for a head, and a test of each name's first byte | 17.3, 8.2; 5.3 |
| An update of a title converted the vector with Jackson twice: for the new document, and for the term counts of the old one. | `VectorScanner`, and the old document is read without its vector | 11.9, 7.9 before the head was used; 3.3 |

The loss is now 13%, in rounds too short to separate it from 10%. The update still decodes the vector's text, rotates it, assigns its cells and compresses it again.
Keeping the stored row and its cells would save about 25 µs on each copy, or 3% of the main job. It needs no format, since both are functions of the text, but it adds a random read of a row to each update.

## Where a search spends its time

At 1M vectors a profile has no single cause of the missed speed goals: loading and verifying entries takes 14%, scanning them 11%, waiting for rows 12%, and ranking the cells 9%. Reading the cells of a rare filter's matches took 11% before it was prefetched.
One setting must also give 0.95 under the worst filter, so most cases run at 0.97 or 0.98, whereas Lucene's effort was tuned for each.

## Not done

- No test runs the guide's Python example.
- One round for a plain `knn`, and frames for its first round.
- Each shard returns the whole depth of a hybrid's keyword rankings, and not its share.
- An update of a text stores the vector again. No mapping can drop the vector from the stored source. A document with an escape or a non-ASCII character takes the slower parser.
- Snapshots carry a codebook only in the cell file of a large segment.
- Byte and binary vectors, and `knn_score` scripts.
