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

A radius for each cell saved only 3 to 5% more. A gain of 1.2 was the best slope of the limit. Raising the margin of a bound from 1.2 to 1.6 deviations added 0.01 of recall at almost no cost.

The offset is calibrated on held-out documents, so that vectors without clusters get slow searches and not a low recall. That alone gave a recall of 0.88 on the titles, because queries lie further from the centroids than documents do.
It therefore has a floor of 0.08, which the filter that follows topics needs: 0.065 gave it 0.944. **The floor comes from one model.** Calibrating on the queries that an index receives would remove that assumption.

## Two rounds

`k` counts the whole index, so the neighbors must be known before a `bool`, a facet or a `collapse` can use them. Selecting them first and rewriting the query keeps every other feature unchanged.
It costs a second round, and a window in which a neighbor can change, which the shards detect by the row's checksum.
At first only the first query round handled that, and a fault run showed a client getting the internal 409 from a later one. `VectorSearchIT.searchesSucceedWhileTheirNeighborsAreReplaced` covers it.
The fourth attempt at first omitted a neighbor that had been deleted or had left the filter, which gave fewer than `k` hits. It now fails with 503. `NeighborSearchTest.writeBetweenTheSelectionAndTheQueryIsDetected` covers the shard's part; no test reaches the coordinator's limit.

## The vector stays in the source record

Rebuilding `_source` from 8 bits would not return what was sent. A file of its own for the text would need its own links, copies and lengths in every merge and budget.
Moving the text to the end of the record spares a hit the decoding and the JSON filter, but its bytes share pages with the other fields.

## The runs through HTTP

A driver outside the repository ran 12 clients in a closed loop for 15 to 30 s a step, on a machine whose other cores were busy. It read the nodes' CPU time from `/proc`, without their compiler threads. Each heap had 1.5 GB, and each index one shard.
OpenSearch had `opensearch-knn` 3.5.0.0 without its native libraries, so Faiss was not measured, and it refreshed each second. The recall is that of 60 queries.

The keyword runs took 1,148 µs a search with vectors and 959 µs without, and 1,370 and 1,085 in the pair before. Every copy indexes the vector again when a title changes, and each hit passes the `_source` filter; their shares were not measured.

At 1M vectors a profile has no single cause of the missed speed goals: the scan of entries takes 19%, waiting for rows 12%, their products 9%, and reading the cells of a rare filter's matches 8%.
One setting must also give 0.95 under the worst filter, so most cases run at 0.97 or 0.98, whereas Lucene's effort was tuned for each.

## Not done

- `kavra bench` has no case for vectors through HTTP, and no test runs the guide's Python example.
- NDCG on the judged queries.
- Snapshots carry a codebook only in the cell file of a large segment.
- One round for a plain `knn`, and frames for its first round.
- An update of a text reads, parses and stores the vector again. No mapping can drop the vector from the stored source.
- Byte and binary vectors, and `knn_score` scripts.
