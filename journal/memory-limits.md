# The limits on a node's heap

H is the maximum heap size. Every limit is for the whole node.

[The first sections](#one-limit-on-the-sum) describe release 0.3.0. [A tree of accounts](#one-tree-of-accounts) replaced its `SharedHeap`.

## One limit on the sum

The limits of the holders add up to 2.6 times the heap or more. Cutting them until the sum fits would more than halve the
documented limits of requests, documents and the write buffer. So `SharedHeap` limits the sum of what they hold at each moment.

| Part of the heap | Size | MB at H = 256 | At 6,144 |
|---|---|---|---|
| The shared limit, for the first two tables below | 7H/8 − 32 MB | 192 | 5,344 |
| Token streams (`TokenStreamCache`) | H/64 | 4 | 96 |
| Clustering models (`DocumentClusterer`) | H/32 | 8 | 192 |
| Compiled patterns and expressions, recorded searches, recent updates of the cluster map | 8 + 8 + 6 + 2 MB | 24 | 24 |
| The rest, for an empty node and the collector | | 28 | 488 |
| **Sum** | | **256** | **6,144** |

Under ZGC the shared limit is 5H/8. As the sum nears the shared limit, the holders yield in this order:

1. The search cache evicts, down to nothing.
2. Requests over 64 KB, builds of field data and large writes get 429. Requests always have H/16.
3. Voters report less free heap, so that leaders refuse large documents by a number in the log entry.
4. A committed large document or a clustering merge waits for requests to end, for at most 1 s, because they may wait for it.
   Its reservation shrinks the pool, which makes writers flush.

## Holders that are counted first

| Holder | Limit | MB at H = 256 | At 6,144 |
|---|---|---|---|
| The engines' pool (`EngineMemory`): columns, segments, mappings, write buffers, undo logs, merges, leaves that snapshots retain, session results, ids that change during moves | 2H/3 − 96 MB | 75 | 4,000 |
| The minimum limits of the backlog, growing chunks, merges, and sessions with moves, which hold when the pool is full | H/12 + H/24 + H/16 + H/16, less the quarter of the pool that columns leave | 45 | 536 |
| Log entries (`LogMemory`): durable, not durable, read from the disk for followers | H/16 + H/16 + H/64 | 36 | 864 |
| Entries being applied (`ApplyBudget`) | About ten times H/128 | 20 | 480 |
| Ordinary documents being parsed (`DocumentMemory`), and those prepared ahead | H/8, and about four times H/128 | 40 | 960 |
| Batches that leaders have not answered (`WriteQueueMemory`) | H/8 | 32 | 768 |
| Term statistics (`VersionStore`) | H/16 | 16 | 384 |
| Index definitions (`DefinitionLimits`) | H/4 | 64 | 1,536 |
| **Sum** | | **328** | **9,528** |

Columns, sessions, term statistics and definitions cannot yield. The minimums of the backlog, growing chunks and merges, log entries,
entries being applied and parsing get what the other holders of this table leave of the shared limit less H/16, down to an eighth of
their limits (`SharedHeap.computeLimitBytes`). Batches get what the shared limit has free, down to a quarter.

## Holders that get the rest

| Holder | Limit | MB at H = 256 | At 6,144 |
|---|---|---|---|
| One large document | H/3, or the free heap in its entry | 85 | 2,048 |
| Training and applying clustering models (`ClusteringPermits`) | H/6 | 43 | 1,024 |
| Requests (`MemoryBudget`) | H/4 | 64 | 1,536 |
| Builds of field data | 3H/8 | 96 | 2,304 |
| Search cache | H/6, and H/3 for built field data | 128 | 3,072 |
| **Sum** | | **416** | **9,984** |

## Other holders

Send queues (`SendBudget`) hold H/4, or up to 3H/8 if peers stall one after another, and one frame and 64 KB more for each connection. Once a connection is open, that is direct memory.
Free buffer pages are held weakly, and date formats softly.
Log recovery holds one record twice for each 512 MB of heap, and merges decompress one large record at a time. A thread keeps
68 KB for decompressing sources, and the batch arrays of its deepest search.

Sessions and changed ids are replicated state, so no replica may drop them by itself. One that is over its share asks the leader to
log `ExpireSessions` or `RequestAbort` (`MetadataMemoryLimiter`). A move drops its ids at that request, since its target may be down.

## What generated loads found

`FullHeapIT` generates indices, shards, document shapes and mapping changes on 256 MB heaps. It ended nodes after every
reported case had passed. Heap dumps showed these holders:

| Holder | MB | Change |
|---|---|---|
| The chunk of one large document, while the next shard analysed another | 39 | The lock is held through the flush, and the entry holds the free heap. |
| Closed snapshots behind an open one, with their flushed chunks | 22 | A closed `ReferenceCount` drops its action. |
| Repeated error messages in sessions | 10 | `RetainedResult` compresses them. |
| Finished batches in retry timers | 5 | A timer holds only the batch's number. |

Two further loads ended nodes after ten seeds had passed:

| Load | Cause | Change |
|---|---|---|
| Bulks of 300 listings to 500 indices, on 512 MB | A growing chunk was last measured before helper threads had added its tokens. Arrays of 512 KB took a whole G1 region each. | It is measured again at the snapshot, and `ArraySizes` counts regions. |
| Eight clients with documents of 14 MB, on three nodes of 256 MB | Each node admitted its own requests, and then had to apply those of the others. | A leader reserves the copies of a large batch, and coordinators stop at H/6. That was not enough, so each voter must have room for two such batches. On 256 MB a replicated document then has [under 10 MB](bug-small-heaps-refuse-documents.md). |

A pool of 107 MB was too large there: the nodes exited with 211 to 224 MB of live objects.

Of seeds 21 to 40 with 100 bulks, none ended a node or lost a document. In two, writes did not resume: [36](bug-bulk-overfills-small-buffer.md)
and [40](bug-term-counters-hold-column-limit.md).

## All limits at once

This load fills the index definitions until they are refused, and the columns to just under their limit. For 60 s it then stalls the `fsync`s of one node
at a time for up to 5 s, and pauses and resumes indexing. Meanwhile 14 clients make 24 shards parse documents of 100,000 values again, add text and
documents of up to 8 MB, send bulks with a timeout of 200 ms, change an alias and search. It ended nodes for two reasons:
[expired writes](bug-expired-writes-exhaust-heap.md), and [the sum itself](bug-unrefusable-limits-exceed-heap.md).

After the fixes no node exited, and each cluster turned green after a kill. Each row is one run, on heavily loaded cores:

| Nodes | Heap, MB | Definitions | Most heap in use after a full collection, MB |
|---|---|---|---|
| 1 | 256, G1 | Stop words | 218 |
| 3 | 256, G1 | Stop words | 216 |
| 3 | 256, G1 | Stop words | 235 |
| 1 | 256, Serial | Fields | 167 |
| 1 | 512, G1 | Stop words | 446 |
| 3 | 512, G1 | Stop words | 445 |

The load did not fill sessions or term statistics, or widen the columns. Those cannot yield either, so the sum is measured, not proven.

## One tree of accounts

Widened columns, definitions, term statistics and sessions could not yield, and their limits summed to about the whole of a large heap. Each other holder had its own formula for its part.
Now `HeapAccounts` lists [every share](../docs/internals/memory.md), and `HeapAccount` has the one rule.

| Option | Verdict |
|---|---|
| Each change also updates the ancestors | Not built. Every request and every write would update the root's counter. |
| Sums on demand | Chosen. A limit takes 160 ns, and a holder within its guarantee needs none. |
| Striped counters for requests | Not needed. Accounts with three reservations were opened 2.7 to 3.2M times a second by 16 threads that got 5 cores, and 3.2M times by one. 32 idle cores were not measured. |
| Writes ignore requests, and requests borrow the unused guarantees of writes, as before | Built, and it ended a node: both took the same free bytes, and the accounts reached 481 of 416 MB. |
| No account takes another's guarantee, except the cache and large writes | Chosen. `HeapAccountsTest` fills the accounts in random orders, and their sum is exactly the limit. |
| One size of guarantee for the write buffer and merges | Not built. A small one lets a large merge starve the buffer, and a large one lowers the column limit. They keep two. |

The limits that decide whether a replica opens or replays stay constant, so that definitions cannot lock data out. A controller knows only its own heap when it admits a definition.
Token streams, clustering models, fuzzy indexes, send queues and the pending writes of a coordinator keep limits of their own.

### All accounts at once

`AllAccountsIT` fills definitions and columns in both orders, beside 25 MB of term statistics, and widens the columns. For 40 s, 19 clients then send large documents, updates that return sources of 700 KB,
large searches and points in time, while indexing is paused and resumed. Merges did not run. Three nodes of 512 MB under G1, whose accounts may hold 416, on overloaded cores:

| Build | Runs | In which a node exited | Most in the accounts, MB | Most after a full collection, MB |
|---|---|---|---|---|
| Guarantees can be borrowed | 2 | 1 | 496 | |
| Guarantees stay free | 3 | 1 | 410 | 480 |
| Fetched and returned sources count whole G1 regions, and an expected reply 4 MB | 2 | 0 | 406 | 469 |

A heap dump of 427 MB had 37 MB in the unused ends of regions, of which 13 behind fetched sources and 8 behind term statistics. The latter are still not counted.
A node exited at 477 MB, so the margin is small, and two runs do not prove it. The cause of later exits was [the frames of remote replies](bug-all-accounts-exhaust-heap.md).
On 1 GB no node exited in two runs. The accounts held at most 826 of 864 MB, and a full collection left at most 865.

### Expected replies of a paused leader

An attempt holds its 4 MB until its reply, or its timeout of 5 s. On three nodes of 512 MB with 30 shards, one node was paused while 90 clients updated one document each.
Its ten shards took the coordinator's whole account, and with `_source=true` every client waited 3.9 to 5.0 s, in two runs. Without that parameter the other shards' clients waited at most 0.14 s, and the paused node's 0.85 s.

Releasing the bytes of a stalled attempt would remove the bound just when replies are slow. So the attempts on one route hold only as much as stays free, and a shard that has
waited 500 ms for that memory looks for a new leader. `ReturnedSourceScenarioTest` covers both.

### Small segments during a replay

A node of 0.3.0 with 768 MB and ZGC stored 40,000 documents of 900 `long` fields in 8 shards, 88% of its column limit, and was killed. Its replay filled the accounts, so each growing chunk got 0.5 MB,
about one document. A segment takes 350 KB for its 900 columns, merges fell behind, and replicas stopped at 528 MB of columns with `cannot apply the rest of the log`. On overloaded cores:

| Build that restarts | Replicas stopped | Time to the first count |
|---|---|---|
| 0.3.0 | 8 times | 112 s |
| With the tree of accounts, two runs | In the one whose log was read | Over 110 s, when the runs were ended |
| The same under G1 | No | 90 s |
| A replay waits for merges from 1.2 times the limit (chosen) | No, in two runs | 232 s; the other run was ended at 151 s |
| Also, a chunk of under 64 documents that is half columns is not flushed early | No | 178 s, on other cores |

The last rule takes growing chunks past their limit, and one run does not prove its gain, so it was left out. The replay stays slow: the backlog should yield before growing chunks and merges do.
