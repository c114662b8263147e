# Point in time

**Problem.** Pages sorted by price or score repeat and skip listings under updates. A scroll without a sort does neither, but shows no single state.
OpenSearch 3.5 gave the request and response forms, and showed that it adds no implicit tiebreaker.

| Question | Chosen | Not chosen (none was built) |
|---|---|---|
| Who keeps the state? | One replica of each shard | All replicas, by a log entry: survives a node, but triples the retained memory, makes a read a write, and `_shard_doc` differs between replicas |
| How is it created? | An ordinary read, then a round that retains the accepted replies | One round: every hedge and redirect would keep a snapshot for `keep_alive` |
| What is the id? | A home node and 64 random bits. That node has the definition. | A self-describing id: kilobytes for thousands of partitions, no room for a mapping, and a client could edit its alias filter |
| Which schema? | That of the creation | The current one: one new dynamic field would end every point in time |
| Which statistics? | Counted on the snapshots, and cached by the coordinator | Pinning a version: up to 24 MB each, absent on a restarted coordinator, and rare terms need the count anyway |
| `now` | The creation time | The request's: a decay by date would reorder hits between pages |
| `_shard_doc` | Position in the snapshot, then the snapshot's ordinal | The 53-bit id hash of `_doc`: about 220 tied pairs in 2 billion ids, and equal ids of two indices always tie. Ordinal first: a page would come from one shard, which defeats the shares of hits. |

## Limits

An undo log counts as write backlog, and chunks freeze earlier from a quarter of the buffer limit on. The limit for ordinary reads, an eighth of the heap,
can exceed the whole buffer limit, so a forgotten point in time would have stopped writes. The limit is a fifth of the current buffer limit instead.
A sweep every 500 ms charges points in time from newest to oldest, each for what the newer ones do not keep. An old one on a quiet index therefore survives.

A closed engine's directory is deleted while mapped files still read correctly. The store checks for that at each search, and does not rely on it.

## Measured

One run of one node with a 1 GB heap, sharing 3 cores of a busy machine with a Python client. It had 500,000 small documents, and bulks changed the
prices of log-uniformly chosen ids. Times are medians of 9 pages of 20, with a new connection for each.

| Updates since the creation | `_shard_doc`, ms | Word by price | Two words by score |
|---|---|---|---|
| 0 | 2.1 | 3.2 | 4.4 |
| 250,000 | 1.7 | 3.3 | 3.5 |
| 500,000 | 2.7 | 3.3 | 3.4 |
| 750,000 | 3.4 | 4.3 | 4.7 |
| 1,000,000 | 404 | 404 | 404 |

Every page equalled the first, and no write was refused. The point in time ended at 72.8 MB against a limit of 71.5 MB, which is 73 to 97 bytes
an update. A creation took 3.1 ms, and all 500 pages of 1,000 took 4.2 s.

An ordinary search gains a few null checks and one lambda for each sub-request. That cost was not measured.

## Mistakes

- At first only a coordinator that had cached the definition told the other nodes that a part had ended. When the home node's part ended first,
  the others stayed until they expired. `sharedUndoLogCountsOnceAndEndsOnlyItsOldestReader` found it.
- We expected the engine's queue of open versions to grow behind an old snapshot, and wrote a compaction. The periodic checks already do that.

## Open

- There is no metric of open points in time, no `slice`, and no quota for each API key.
- Reading an old value reverts every later update of its block, with a poll after every 256. A large heap permits longer chains than those above.
