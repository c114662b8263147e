# Finding a missing fsync of a directory

`FaultyDisk` treated every creation, rename and deletion as durable at once, so no test could show a missing fsync of a directory.

| Option | Verdict |
|---|---|
| An undo log of the operations | Rejected on paper. Undoing one directory's operations but not another's breaks once a parent was renamed. |
| Record a directory's entries at each of its fsyncs, and rebuild the tree from those | Chosen. An open channel keeps a deleted file's content, and keeps its inode from being reused. |

A power loss drops every unsynced entry, never a subset, so it cannot show a wrong order of two unsynced changes.

`PowerLossIT` cuts the power of a single node after a creation, a move, a snapshot, a restore and a truncation of the log. Neither it nor `FaultToleranceIT`
found a loss. Without the fsync in `DurableFiles.renameDurably`, `PowerLossIT` fails. Reading the calls found one gap, which is fixed but has no test: the marker of an aborted snapshot was renamed into a directory that was never synced.
