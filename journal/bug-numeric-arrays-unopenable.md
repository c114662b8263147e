# Columns grew until the node exited

**Found by.** An independent tester (a model).

**How it showed.** About 30,000 documents with 768 floats each ended a node with 512 MB, and most of its restarts.

**Cause.** Columns were measured but had no limit. A value in an array took 12 bytes, in two arrays that grew by
copying.

**Fix.** Array values take 8 bytes, in pages. Voters report when their node has reached its column limit, and the leader
stores that in version-3 entries, so every replica refuses the same documents. Near the limit, merges remove dead
documents early. A checkpoint's columns are measured before they are loaded. If they do not fit, or a replay outgrows
the heap, the replica stays closed and the error names the heap size. After a replay that size is a lower bound, since
the rest of the log is unknown.

**Failed attempts.** Charging each shard an estimate for its mapping refused writes that fit, because shards share equal
mappings. Each instance is now counted once.

**Cost.** A node takes no new documents once its columns have about half of its heap. A start reads each column file
twice. A full voter stops new documents in all its shards. Tombstones are never refused, so deletes of missing ids can
pass the limit.

**Test.** `EngineMemoryTest`, `ReplicaHeapsTest`, `FullHeapIT`. The directory that release 0.2.0 left in this state
started with the same heap and all 31,200 documents.
