# Heap accounts

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

A node counts its heap, of size H, in one tree of accounts (`HeapAccounts`; `kavra_memory_*` in `/metrics`). Each may borrow, up to its
maximum, what the others neither use nor are guaranteed. Stored data (*) displaces the rest. A committed entry always applies: a full
voter refuses writes only through numbers that the leader puts into the entry.

| Account | Guarantee | Maximum | At the limit |
|---|---|---|---|
| `heap` | | 7H/8 − 32 MB; 5H/8 under ZGC | |
| `engines` | | 2H/3 − 96 MB, plus what `indexing.buffer_limit_mb` adds to its default | |
| `engines/columns`* | H/16 | 1.3 times (H/2 − 72 MB) | [Columns](#columns) |
| `engines/sessions`* | H/16 | H/4 | In shards over an equal share, idle sessions end, or the largest move aborts. |
| `engines/backlog`, with undo logs | 1/32 of the maximum† | `indexing.buffer_limit_mb`, by default H/3 | [429](storage.md#flushes) |
| `engines/growing_chunks` | H/192† | H/8 | Chunks over an equal share are flushed. |
| `engines/merges` | H/128† | H/3 | Merges wait. |
| `definitions`* | H/16, up to 24 MB | H/4 | On the controller, a change gets 400. |
| `live_counts`* | H/32, up to 12 MB | H/32 | No term is admitted. From three quarters of the limit on, each replica evicts the rarer half of its terms. |
| `term_statistics`* | H/32, up to 12 MB | H/32 | Hints and cached counts each get half, and evict their oldest entries. |
| `points_in_time`* | H/128, up to 3 MB | H/32 | 429 |
| `connections`, once they have shown a key | 0 | H/3 | Beyond 8 MB, new connections are closed. |
| `write_queues` | H/32 | H/8 | 429 |
| `log`, `parsing` | H/64 | H/8 | Entries are evicted, or wait. |
| `applied_entries`; `prepared_documents` | H/102; 0 | H/12.8; H/32 | Entries wait. |
| `requests` | H/16 | `ordinary` H/4, `field_data_builds` 3H/8, `returned_sources` H/16 or 64 MB | [429](#requests) |
| `requests/expected_sources`, 4 MB a batch | 0 | H/16 | Updates that return `_source` wait. Those for one leader node hold only as much as stays free. |
| `large_write_requests` | 0 | H/6 | 429 |
| `large_allocations`, `engines/removed_leaves` | 0 | None | A committed document waits up to 1 s for requests to end. |
| `search_cache` | 0 | [All that is unused](search.md#caches) | Evicted before any refusal |

† Eight times as much while only `engines` is full.

These are in no account, and have a bound for the node:

| Holder | Bound |
|---|---|
| Token streams; clustering models; fuzzy indexes of term statistics | H/64; H/32; H/32. The fuzzy indexes of segments are in the search cache. |
| Compiled expressions; fuzzy automata | 8 MB each |
| Kuromoji's dictionary, from its first use | 5.5 MB |
| Send queues | H/4 to 3H/8, in direct memory |
| Frames being received, other than the replies of reads | One for each connection, in chunks of 64 KB |

## Requests

The requests on a node share a quarter of its heap. Each reserves its body, its parsed and compiled forms, postings, buckets,
documents, highlights, the replies of other nodes and its response. [storage.md](../../docs/internals/storage.md) describes what a
write may expand to on a replica.

| Condition | Result |
|---|---|
| One request needs over an eighth of the heap | 413 |
| A request is refused while it and its sub-requests and arriving replies on the node need over 11/16 of the budget | 413. A read that has sent a hedge first runs once more. |
| The budget is 75% full | 429 for requests that hold over 1 MB |
| 87.5% full | 429 for those over 64 KB |
| Full | 429 for all but health and metrics |
| The other accounts leave no more | 429 for requests over 64 KB, once all requests hold 1/16 of the heap |
| A full collection leaves the old generation 92% full | For 1 s, 429 for requests over 1 MB and searches over 10 ms |
| A request needs an array that the heap has no room for | 429 |
| A request allocates far more than it reserves, while uncounted objects take half of the free heap ([rule](../allocation-guard.md)) | 429 |
| A write needs over 4 MB for its copies or its parsed form, and that would pass that total, or fill over 90% of a heap of up to 768 MB even after a collection, or other such requests hold a sixth of the heap | 429 |
| The snapshots of reads keep an eighth of the heap in overwritten values | The oldest reads end, and their coordinators repeat them |
| The budget is 25% full, and a client reads a response at under 256 KB a second | Its connection is closed, unless it awaits the outcome of a write. Otherwise it has 60 s. |
| A client sends a request at under 256 KB a second, another one was refused meanwhile, and the budget is 25% full (87.5% for a request of up to 64 KB) | 429. Otherwise it has 60 s. |
| The budget is half full, or a connection has 128 requests whose responses it has not read | Its next pipelined request stays in the socket |
| The connections that have shown no valid key hold 1/16 of the heap, or 1/32 on the transport port | The oldest of them are closed. They are in no account. |

A bulk request reserves its response before it writes anything. [Builds of field data](search.md#caches) reserve from a budget of their own,
of 3/8 of the heap.

## Columns

The column limit is the account's limit divided by 1.3. It includes mappings, and 2 bytes a document for segments. A `long`, `double`, `scaled_float` or `date`
that fits 4 bytes counts as up to 6.2, because an update may widen it. A number in an array or a `nested` field takes 8 bytes, even without `index` and `doc_values`,
so map an embedding as `{"type": "object", "enabled": false}`.

| Columns on a voter | Effect |
|---|---|
| At the limit | New documents, and updates that are not in place, get 429. Column indexes are dropped, and segments with over 5% dead documents rewritten. |
| 20% past it | A restore fails, and a move waits. The error or log names the heap that the node needs. A replay waits for merges. |
| 25% past it | Deletes of unknown ids get 429. |
| 3H/4 − 78 MB | The node copies no checkpoint. A replica that does not fit the heap stays closed. |

## Large writes

A write needs free heap of four times its largest document on the coordinator, and on each voter twelve times (six with one copy), or the memory
for its analysis. Otherwise it gets 429, or 413 if even an empty node lacks that. A replicated document of 15 MB needs heaps of 384 MB. Below that,
a string that is not ASCII has at most H/24 characters.

## Garbage collection

A node uses G1, and gives each collector thread cores of its own. A young collection stops a node of 4 cores for about 6 ms, and a
busy one of 2 cores for about 15 ms.

With a heap of 4 GB and half of its CPU free, a node under `KAVRA_JAVA_OPTS='-XX:-UseG1GC -XX:+UseZGC'` paused for 0.2 ms, at the same CPU and p99. With 2 cores and 2 GB, ZGC
cost 14% more CPU a search and stalled allocations. [The journal](../pauses.md#collectors) has the comparison.
