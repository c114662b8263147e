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
