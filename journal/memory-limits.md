# The limits on a node's heap

H is the maximum heap size. Each limit is for the whole node, unless its row says otherwise.

## Held for long

| Holder | Limit | MB at H = 256 | At 6,144 |
|---|---|---|---|
| The engines' pool (`EngineMemory`): columns, segments, mappings, write buffers, undo logs, merges, leaves that snapshots retain | 2H/3 − 96 MB | 75 | 4,000 |
| The minimum limits of the backlog, of growing chunks and of merges, which hold when the pool is full | H/12 + H/24 + H/16, less the quarter of the pool that columns leave | 29 | 152 |
| Search cache | H/6 | 43 | 1,024 |
| Term statistics (`VersionStore`) | H/16 | 16 | 384 |
| Durable log entries (`LogMemory`) | H/16 | 16 | 384 |
| Token streams (`TokenStreamCache`) | H/64 | 4 | 96 |
| Compiled patterns and expressions | 2 × 8 MB | 16 | 16 |
| Recorded searches, and recent updates of the cluster map | 6 MB + 2 MB | 8 | 8 |
| **Sum** | | **207** | **6,064** |

Free buffer pages are held weakly, and date formats softly. Index definitions may take H/4; the fields of those with a local
replica also count in the pool.

## Held during one step

| Holder | Limit | MB at H = 256 | At 6,144 |
|---|---|---|---|
| Requests (`MemoryBudget`) | H/4 | 64 | 1,536 |
| One large document | H/3, or the free heap in its entry | 85 | 2,048 |
| Ordinary documents being parsed (`DocumentMemory`) | H/8 | 32 | 768 |
| Entries being applied (`ApplyBudget`) | About ten times H/128 | 20 | 480 |
| Entries that are not durable | H/16 | 16 | 384 |
| Documents prepared ahead | About four times H/128 | 8 | 192 |
| Clustering | H/6 for each merge; one merge for each GB of heap | 43 | 1,024 a merge |
| **Sum** | | **268** | **6,432** |

Builds of field data have a budget of their own, in which one may take 3H/16.
Log recovery holds one record twice for each 512 MB of heap, and merges decompress one large record at a time. A thread keeps
68 KB for decompressing sources, and the batch arrays of its deepest search.

The two sums together exceed the heap. Making them fit would have cut the documented limits of requests, documents and the write
buffer to about half. Instead, large writes are admitted by what is really free: `HeapReservation` measures a coordinator's heap of up to 768 MB, the leader
knows what the voters' engines hold, and reservations shrink the pool, which makes writers flush. A full search cache, a full
request budget and a large document at one moment can still exhaust a heap.

## Without a limit in bytes for the node

| Holder | Bound |
|---|---|
| Ids that change during a move | 150 bytes for each document of the partition |
| Results that sessions keep | The last batches of each coordinator and shard, at a few bytes a write |
| Clustering models | A few megabytes for each shard of over 50,000 documents |
| Entries that a leader reads from its disk for followers | One message for each follower and shard |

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
| Eight clients with documents of 14 MB, on three nodes of 256 MB | Each node admitted its own requests, and then had to apply those of the others. | A leader reserves the copies of a large batch, and coordinators stop at H/6. That was not enough, so each voter must have room for two such batches. On 256 MB a replicated document then has under 10 MB. |

A pool of 107 MB was too large there: the nodes exited with 211 to 224 MB of live objects.
