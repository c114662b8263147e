# Hybrid search

[The reference](../docs/reference/hybrid.md) has the semantics. The formulas follow the source of OpenSearch's neural-search plugin at 3.5.0.0.

## One query round for all rankings

Each query needs its best hits of the whole index, and all of them must come from the same snapshots. Otherwise a write between two rankings could give a hit the scores of two versions.

| Option | Rounds after the neighbors are selected | Why not |
|---|---|---|
| A search for each query, then one for the fused ids | 3 | Different snapshots |
| The union first, and a follow-up for each query | 3 | One more wait for the slowest shard |
| **All rankings in the query's reply** | **2, with the fetch** | |

The rankings share the reply's one list of hits, so no message changed, and pinning, hedging and the replacement of lost snapshots apply unchanged.
After the fusion the result is that of an ordinary search. So `rescore` reorders the fused hits, which is where a ranking model belongs. OpenSearch 3.5 rescores each query before the fusion.

Each shard returns the whole depth of each ranking, and not only its likely share, because a reply has only one cutoff. A `knn` ranking has `k` hits in all shards together, so only the keyword rankings pay for that.

## A default depth of 100

OpenSearch fuses `size` hits of each shard unless `pagination_depth` is set. The lowest score of a ranking, and so every normalized score, then changes with `size` and with the shards. A constant depth removes both.

## Collapse

With only the best documents of each query, one brand can fill the depth and leave a page of one hit. With only the best hit of each group, a document that is second in its group for one query loses that query's score.
Each query therefore runs twice, once for documents and once for groups, and its ranking is the union. The group's hits that are not among the documents all rank after them, so the order stays defined.

## Departures from the formulas

- OpenSearch's `z_score` gives a hit whose score equals the mean the ranking's highest raw score, which puts the middle one of the scores 1, 2 and 3 first. Here it gets 0.001.
- `filter` wraps a `bool` and is not added to it, because a first filter would make its `should` clauses optional.

## Tests

`HybridSearchIT` compares 60 random requests on one and five shards with a naive fusion of ordinary searches. Half of the plain searches of `FaultToleranceIT.keepsEveryPromiseWithVectors` are hybrid.
