# The features that shops send

The index definitions of common shop systems, and the default search of Searchkit, got 400. These are the decisions
that were not a plain translation of OpenSearch's behaviour.

## Inferred numbers

A price of 5 in one document and 5.99 in the next was stored as 5.

| Option | Cost |
|---|---|
| Infer `double` for every number | Ids above 2^53 collide, and every inferred mapping differs from OpenSearch's |
| Widen the field later | Every column of every segment is encoded again, on each replica at the same log entry |
| **Widen within one request, and refuse afterwards** | A 400 that names the fix |

The mark `inferred` is stored with the field and never shown. Fields from stored format version 1 lack it and keep
truncating, which also keeps their logs replayable.

Date patterns are checked by their letters, only when a request brings them. A round trip of sample instants was
considered first and does not work: `yyyy-mm-dd` prints and parses consistently, with the month in the minutes. The
printers did not change, because a source is rebuilt from a column with them.

## Analysis

Components come from Lucene's factories by name. Only translated parameters reach a factory, and lists are served
from memory, since the factories would otherwise read files and load classes for whoever may call `_analyze`.

Lucene's pattern components use `java.util.regex`, where `(a|b)*` overflows the stack on a long value. On a replica
that would be a committed entry that cannot be applied, so they are written over RE2/J. Shopware and Spryker need
lookaround, so `java.util.regex` runs the expressions that have it, if they repeat no group and branch little.

Thirty `keyword_repeat` filters followed by `unique` return one token after 2^30 steps. A limit on the result does not
see that, so a chain from a request is limited after each stage.

Lucene's `ngram` filter is quadratic in the length of a token. After the `keyword` tokenizer, as in Searchkick's
`text_middle`, one value of 2 MB held a shard's writes for over a minute. `GramFilter` replaces it.

`norms: false` is applied when scoring. Storing a length of 1 would keep pruning as strong as with norms, but makes
the average length 1 too, and scores then differ from Lucene's.

## Hits beyond the plain page

| Feature | Choice | Rejected |
|---|---|---|
| `collapse` | A collector whose threshold is the first hit of its last group, so pruning, hit limits and the first wave's threshold all still apply | A `terms` aggregation with `top_hits`, which visits every match |
| `inner_hits` | One more search, with a bucket for each group of the page | One search for each group, as OpenSearch does |
| `top_hits` | Shards return addresses, and the coordinator fetches those of the final buckets | Fetching on the shard. Counts are exact here, so a shard returns thousands of buckets, not 25 |
| `rescore` | Shards attach the second score to their best hits, and the coordinator cuts the window | A window on each shard, which makes the answer depend on placement |
| `explain` | Scores each node of the plan with the real scorer | A second implementation of the formulas |

The first `collapse` returned 8 groups instead of 10 for a repeated text: the cached ranking passed exactly `size`
matches to the collector. Neither comparison with OpenSearch found it, since one has small leaves and the other does
not repeat a search often enough. `ResultPagesTest` did.

The default pivot of `rank_feature` is a cluster-wide mean. The 16 significant bits of a value fit a field length, so
the statistics treat the feature as a text field, and nothing new crosses the network.

`cardinality` keeps 64-bit hashes up to its threshold and HyperLogLog registers beyond. Both depend only on the union
of the values, so the count is the same under any placement.

Patterns in `include` were first compiled with the plan, to automata over UTF-8 bytes. One request with 200 such
aggregations exhausted a heap of 512 MB. They are now built in the search's task, over code points, where their
memory is reserved and the deadline applies.

## Scroll without a snapshot

OpenSearch pins a reader on each shard for the life of a scroll. Here a pinned snapshot also retains the undo log of
every column update, so one forgotten scroll would grow the heap of every node at the update rate. It would also
end when any of 48 nodes restarts, and tie the client to one coordinator.

The scroll id is instead the search with its `search_after`. The default order is the hash of the id, which no
update, merge or move changes. The order by score was rejected as the default: statistics drift between pages, which
would skip documents without any write to them. What is lost is the point in time, and YAML cases that expect it are
excluded.

A page in that order first read the hash of every match, so a whole scroll was quadratic. A segment's id table is
open addressing on the high bits of the same hash, so it is nearly sorted already, and a page now reads only its part.

With `search_after` on a price, an update could move a document across the cursor, which repeated or skipped it. A sorted
scroll now lists the ids of all hits at its first page and carries them in the scroll id. That needs no state on a node,
and limits such a scroll to `max_result_window` hits.

## Speed

Mean µs for one request in `FeatureTimingIT`, one run before and one after, on 3 cores of a busy machine. Other
changes to the leaf search fell between the runs, so a row does not isolate its fix.

| Feature | Before | After | OpenSearch | Change |
|---|---|---|---|---|
| `date_histogram` of all documents | 15,971 | 8,425 | 17,123 | Keep the rounding of each 1/16 of an interval; read sparse columns in batches |
| `terms` of all documents, one a sparse boolean | 5,219 | 3,364 | 9,532 | Read sparse columns in batches |
| `global` with a `filter` | 3,405 | 1,092 | 7,705 | Scan the filter's matches, and take the count from the live set |
| `terms` query with three numbers | 2,378 | 645 | 1,098 | Three ranges, which use the range index |
| First page of a scroll | 9,515 | 8,588 | 9,902 | The id table. The gain is small at 194,060 documents, and larger leaves were not timed |

Most of the apparent slowdown against 0.1.0 was compilation. A new node's `match` took 2.7 times as long as the old,
warm node's in a first run, and 1.1 times in the second. The remaining 30 to 50 µs of each search are not explained.

OpenSearch's `date_histogram` of all documents took 13 ms in one run, and 1.9 ms after it was merged to one segment
without deleted documents. It probably counts from its point index then. Kavra Search reads every value, in 7 to 8 ms.

## The literal requests of shop systems

Searchkick's test suite found the most. Magento, Shopware and Spryker were not installed, so their requests were
transcribed from their sources, and a running shop may send more.

| Request | Choice | Rejected |
|---|---|---|
| `max_expansions: 3` | Ignored, so the hits are a superset | Three on each shard makes the answer depend on placement. The best three of the cluster need another round trip. |
| `_source.excludes` in a mapping | Applied to reads | Dropping the fields, as OpenSearch does, loses them at the next update |
| `similarity` | Applied when scoring, so it can change on an open index | |
| Suggesters | The coordinator computes them from cluster-wide counts | Candidates chosen on each shard, which depend on placement |
| `docvalue_fields` | Derived from the source | A second fetch path |

Scripts are the largest gap: Shopware sorts and filters advanced prices with Painless.

## Cost to the main job

We took a profile of one node under the main job, with 66,938 samples, after `nested` was added and before the suggesters were. The frames whose names belong to
nested fields, collapsing, rescoring, explanations, templates, `copy_to` or scrolls are on the stacks of 0.7% of them. That misses checks
inside other methods, and no build without the features was compared. One search at a time takes
30 to 50 µs longer than in release 0.1.0, for a reason that is not established.
