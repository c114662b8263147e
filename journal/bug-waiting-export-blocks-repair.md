# A waiting export stopped a repair on scarce disks

**Found in** the project's own records, where the repair after a lost node had twice not reached green health in 140 s.

**Symptom.** Six nodes had disks that were 55% full, and one was killed. Three moves started within 10 s, and none had advanced after 300 s. Health was yellow and named the cause, and no write was refused.

**Cause.** The source's leader had 97 MiB free, after it had written an export of 16 MiB.

- It also held a replica of that move's target. The download had to leave 96 MiB, although the node would delete the export right after it.
- The other two moves would have freed space, but their exports had to leave 96 MiB too. An export takes that margin after 16 failures, and failures do not count while an earlier export is on disk.

**Fix.**

- A download from the same node counts the export toward its margin of 32 MiB.
- The export of a single partition leaves only 2 MiB above the write reserve, unless a rewrite is freeing space. That also ends the 16 failures and changes of leader before a partition over 8 MiB left a node with 64 to 96 MiB free.

**Result.** Seven runs of the reproduction, on four or five busy cores, were green after 39 to 71 s. None had a refused write, and the lowest free space was 65 MiB.

**Cost.** A node can come within 2 MiB of refusing writes while it exports.

**Tests.** `FileTransferTest.filesOfALocalSourceCountTowardTheMarginOfACopy`, and `ScarceDiskMergeTest.largerExportThatFitsAboveTheWriteReserveSucceedsAtOnce`, which passes with its body unchanged.

## Limits

An export still stays on disk while its target lacks space. Nodes that wait for each other, or a leader that cannot hold a partition of over 32 MiB twice, need more space or another node. Neither was tried:

| Option | Risk |
|---|---|
| Link the files of a local export | A repeated export overwrites a download in place, and would then damage the source's segment. |
| Abort a move that waits for space | The planner starts it again, so two such moves would export in turn for ever. |
