# Restoring a snapshot with a backlog exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** A snapshot of three full write buffers, restored with three copies, ended every node, again at each
restart.

**Cause.** A staged import held its buffer chunks on the heap, outside the buffer limit, and nothing could flush them.

**Fix.** `LeafLoader` writes each chunk of an import to a segment, one chunk at a time on the node. It does the same for
a checkpoint once the node's buffer is full. A download whose columns do not fit is deleted, and fails its restore.

**Cost.** A restore flushes before the index opens.

**Test.** `EngineMemoryTest`, `FullHeapIT`. The directory that release 0.2.0 left in this state started with the same
heap and finished the restore.
