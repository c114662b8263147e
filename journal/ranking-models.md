# Ranking models

A marketplace ranks with a few hundred trees over live features. A script holds about ten trees, and an external ranker cannot get text scores with its hits.
The target was a global window of 1,000 hits, 300 trees of depth 6 and 50 features for 3 ms of CPU, with XGBoost's own scores.

## Where the work happens

Before, each shard scored all its own hits by every rescore query, and sent the scores as sort values. An error travelled as a string, since only the coordinator knew whether
its hit was in the window. `collapse` also used the last sort value, so the two could not be combined.

Now `RescorePhase` runs between the merge and the fetch. It sends each snapshot the addresses of its hits in the window, and gets one row of floats for each query.
An `sltr` query is 50 such queries, and a plain rescore is one. This costs a round trip for each stage. Below feature version 6 the shards still append their scores.

| Option | For | Against |
|---|---|---|
| The shards evaluate the trees | 4 bytes for each hit in the reply | With 53 shards, each walks the whole model for 19 hits. Every replica needs the model before it can answer. |
| **The coordinator evaluates them** | One batch of 1,000. Shards know only queries, so `hybrid`, points in time and replaced snapshots need nothing new. | 200 KB of features for each search |

Only the second was built. The coordinator renders the templates into the search's JSON, as it does for `knn`, so the features' terms join the statistics of the search.

## Files

A model has megabytes, so the cluster map holds only its name and checksum. Unlike a codebook it cannot be computed again, so more than half of the nodes store it before the map names it.
A node deletes a file only ten minutes after its last use, and by a confirmed map: after a crash of all nodes, a stored map can be older than an acknowledged model.
The file is the client's JSON, which each node parses, so `GET` can return it and the evaluator's layout is no format.

## Evaluating the trees

A traversal takes 6 dependent steps for each of 300,000 pairs of a tree and a hit. The Vector API is missing on the nodes of a local cluster, so the evaluator uses plain longs as vectors of 64 bits.

1. For a block of 256 hits, branch-free binary searches rank each value among its feature's thresholds. A suffix OR turns the ranks into one bit set for each threshold (`SplitTable`).
2. A split then routes 64 hits with one AND. The right turns of each level form one bit of each hit's leaf index (`ShallowTree`).
3. A bit transposition turns those into one byte for each hit, and the outputs are added in XGBoost's order, so the sums have the same bits.

Trees deeper than 8 are traversed. With 12 models of XGBoost 3.4.2, scores had the same bits, except for up to 2e-7 after a sigmoid.

## Measurements

`bin/measure-ranking` loads 200,000 listings with 50 fields into one shard. The node had 2 cores of a Xeon at 2.8 GHz and a heap of 3 GB. **Other work kept the machine at a load of about 40 on 32 cores**,
so the figures are CPU time, the compared runs alternated, and all are higher than on an idle machine. No writes ran.

| CPU time in ms, three rounds | Kavra Search | Compared with |
|---|---|---|
| 300 trees with 18,605 splits, 1,000 rows, without a search | 2.2, 1.7, 2.6 | XGBoost 3.4.2 `inplace_predict` on one thread: 7.0, 6.6, 6.1 |
| A search for 10 hits | 1.6, 0.6, 0.5 | |
| With a window of 1,000 and a constant rescore query | 3.7, 1.7, 1.5 | |
| With that window, 5 query features, 45 numeric ones and the trees | 8.3, 5.3, 5.3 | |
| 1,000 hits with 20 doc values | 10.0, 12.6, 7.4 | OpenSearch 3.5: 59.6, 54.6, 54.1 |

**The 3 ms were missed here:** the model adds 3.6 to 4.6 ms to a search with the same window, and 4.7 to 6.8 ms to one without. An idle machine and many shards have not been measured.

Each change by itself, from CPU profiles of the same searches:

| Change | Before, ms | After, ms |
|---|---|---|
| A plain `field_value_factor` reads its column without a scorer (`ColumnFeature`) | 4.15 for all features | 1.75 |
| A level's turns stay in registers, and the last level stores no children | 1.16 | 0.89 |
| Doc values: gather 128 hits, only to warm the cache | 12.4 for the fetch | 13.3. **It failed:** each later `get` still missed, and checked the undo log. |
| Doc values: keep the gathered values, and write them without a map | 13.3 | 4.6 |

Of a rescored search's 8.5 ms in that profile, the trees took 2.3, the cache misses of the columns 0.9, the other features 0.9, and merging and sorting hits as objects about 1.3.
The next steps would be a merge into primitive arrays, and SIMD for the ranks.

## Why a listing is missing, and what a clause costs

Both need the clauses as the client wrote them, which the compiled plan has lost, so `ClauseTree` splits the request's JSON. `_explain` repeats its search with each clause as a named query, on one snapshot.
`profile` runs each clause as a search of its own. Timers inside the executors were rejected without a prototype: they would burden every search, and the flat executor has no step for each clause.
Neither adds a message, so both work before the finalization.

A search that took a second is not simply counted as expensive: the p99 of simple searches would then hide every stall. It must also have worked for half a second.
