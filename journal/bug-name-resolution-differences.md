# Index lists differed from OpenSearch's

**Found by** an independent tester (a model).

| Case | Before | Now |
|---|---|---|
| `alias,b*,-b1` | Dropped the alias's documents in `b1` | Keeps them |
| Date math in a name | Matched nothing | 400 |
| `b1,`, and `b1,-b2` with `ignore_unavailable` | 404 | `b1` |
| A sort by `_index` or `_seq_no` with `unmapped_type` | Null sort values | 400 |
| `_explain` on an alias of several indices | Either document | 400 |
| Index options of `_stats` and `_cluster/health` | 400 | Accepted |
| An unknown name in `_cluster/state/metadata` | 404 | Left out |

**Cause.** Exclusions worked on indices, not on names, and each endpoint chose its own options.

**Tests.** `IndexExpressionTest`, and "index lists" in `request-sequences.yml`.
