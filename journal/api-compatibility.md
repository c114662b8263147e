# Checking compatibility with OpenSearch

Existing clients must work unchanged, and nothing that could change a result may be ignored. Tests
written from memory of OpenSearch only confirm that memory, so each check has an outside reference.

| Check | Reference | What it found |
|---|---|---|
| Official Java and JavaScript clients | Run against OpenSearch 3.5 first | One wrong expectation: OpenSearch refuses `weight` beside `field_value_factor` outside `functions`. Kavra Search accepts it. |
| YAML REST tests | OpenSearch's own assertions | Missing aggregation `meta`, `op_type` in a bulk action, `index` in a not-found error, `_term` order; an `include` list that failed on an index without the field; `exists` on `_source` that matched nothing instead of failing. |
| Differential run on real products | A running OpenSearch | One-word `match_phrase_prefix` had a constant score, so type-ahead was unranked. Smaller score differences, listed in docs/reference/compatibility.md. |
| Timing of every feature | A running OpenSearch | The slow cases that the main benchmark does not have: sorts on a keyword with a value for each document, aggregations on a multi-valued keyword, queries on numbers alone, and metadata reads. |
| About 350 requests with odd values (empty strings, nested arrays, fractional bounds), sent to both | A running OpenSearch | A `scaled_float` query value was not rounded like the stored one, so a query for 19.991 missed the document written with 19.991. |
| Seeded random definitions, writes and requests, minimized | A running OpenSearch | `min_score` in a `function_score` ignored `boost` when nothing was ranked, so a count differed from its search. `score_mode: avg` cancelled the weight of a lone function. Zone offsets in date keys lacked their colon. The differences in `upsert`, `exists` and float bounds that docs/reference/compatibility.md lists. |
| Probing by hand | | `/_doc/caf%E9` and `/_doc/caf%E8` were the same document, because malformed UTF-8 was replaced instead of refused. |

## The YAML runner

OpenSearch's runner needs its whole test framework, so the project has a small one of its own. Running it
against OpenSearch exposed a bug in it (array bodies), and also a pitfall: it skips teardown sections,
so cluster settings from excluded cases stayed behind and broke the next differential run.

Only 140 cases passed at first, and most failures said nothing about the subset: a file's shared setup
declares one `ip` or `binary` field, and all 70 of its cases fail. Excluding those files would have
dropped every `terms`, `range` and `exists` case. They now run with the unsupported parts of the setup
removed and are counted separately; three of the findings above came from them.

Where a case inside the subset matched a message, the message was changed. Four cases stay excluded for
wording alone: they expect advice to use scroll or a script, which would be wrong here, a spelling
suggestion, or the text of a JSON library's exception.

## Features that were slower than OpenSearch

Mean µs for one request on 194,060 documents. The first run used a slower client, which adds about
200 µs to both systems.

| Feature | First run | OpenSearch | After the fix | Cause |
|---|---|---|---|---|
| Sort with a unique keyword as tie-break | 6,444 | 2,321 | 381 | The growing buffer chunk was inverted again for each search |
| `value_count` on a multi-valued keyword | 16,984 | 2,773 | 874 | The same |
| `range` on a number, alone | 4,228 | 1,884 | 748 | Under a constant score, the filter ran after ranking. The first fix, a ranking cache, changed nothing, since each search has a new bound |
| `GET /_mapping` | 2,096 | 514 | 358 | Refreshes of the cluster map were spaced 2 ms apart to protect the controller |

Health, metadata reads and `_analyze` stayed at 0.5 to 0.9 times OpenSearch's speed after that. The cause was
thread hand-offs, where OpenSearch answers on its I/O thread:

| Cost | Fix |
|---|---|
| Confirming the map went through the control thread, a local message and its timer | A metadata voter passes its own read barrier on the calling thread. Reads still see every acknowledged change. |
| Descriptions and analyses were always rendered on another thread | Only large ones are |
| Every health request ran the planner, to learn whether it had work | The answer is kept until the map changes or the planner runs, at least once a second |
| Two timers of local messages woke the transport's threads: 32% of the control thread's time in a health request | Timers on the control thread, or none |

The first two took `_settings` from 0.6 to 1.4, `_alias` from 0.7 to 1.4, `_mapping` from 1.0 to 2.3 and `_analyze`
from 0.8 to 2.6, in one run each on a busy machine. The changes were not timed separately.

Health is still slower. It polls every node, so that a failure that preceded the request shows in the answer, and
that takes two hand-offs. Answering from the previous poll would remove them, and was rejected: a script that stops
a node and waits for green would continue at once.

Sparse columns later made a facet over all documents take 9 to 10 ms instead of 3, against OpenSearch's 6 to 7,
because a batch did a binary search for each document. One search for each member gives 5 ms.

The run that confirmed the `range` fix used an OpenSearch that had just restarted and was 2 to 4 times
slower than before, so its figures were discarded and the earlier ones kept.

## Where OpenSearch is the one that is wrong

The random test also found these in version 3.5. The grammar avoids them.

- A `date_histogram` under `function_score` with `min_score` counts documents that do not match.
- A `range` aggregation from 19.99 misses a `float` of 19.99 if it has a parent, a child or overlapping ranges.
- A sort on a `scaled_float` skips documents, and a `range` aggregation on an integer can truncate its bounds.
- `function_score` with `min_score` and `boost` matches other documents when `size` is 0.

A `boosting` difference was first put on this list, wrongly. Another seed reduced it further: `match_bool_prefix` must
not treat a word as a prefix if a stop word or a space follows it.

## Wrong guesses

- **OpenSearch with one shard was assumed to give exact `terms` counts.** Version 3.5 reported a
  `doc_count_error_upper_bound` above 0 for 42 of 201 brand facets on one shard. The comparison now sends
  a large `shard_size`.
- **The first timing used `java.net.http.HttpClient`**, and even `GET /` took 330 µs on both systems,
  which flattened every ratio. The test now blocks on one socket.
