# A shard that fitted on no node was never repaired

**Found by** an independent tester (a model), with six real nodes whose disks were 55% full.

**Symptom.** 200 s after one node was killed, its shard still had two copies.

**Cause.** A repair copies the whole shard to one node. The moves that would have shrunk it waited for that copy. A substitute that had
failed once was never tried again, although it later had the space.

**Fix.** Once every planned joiner has failed, moves out of the shard start. Once every substitute has failed too, all are tried in turn.

**Cost.** Those moves take disk space until their source has merged. With this fix alone, the tester's cluster was green after two minutes,
but refused items in 79 of 119 bulks; without it, writes were refused for 9 to 19 s and the copy stayed missing.

**Refused writes.** With [paced moves](bug-moves-consume-disk-reserve.md) too, two runs refused items in 41 of 104 and 21 of 97 bulks.
Every 5 s a joiner leased a checkpoint that did not fit its disk, and the source kept the hard links for 20 s. Rewrites of the shard then
took space and freed none: a replica grew from 305 to 376 MiB, and shrank to 292 MiB when its last lease expired. With one voter lost,
one disk without the reserve stops the shard's writes. Such a joiner now ends its lease. If that message is lost, the lease expires;
if it is late, it can end a newer lease, and that copy is repeated.

**Steps that took the reserve.** One run then refused items in 2 of 72 bulks, when one node had about 40 MiB free. A rewrite step
that takes the reserve is the likely cause: with 64 KiB free beyond the reserve, a step wrote about 1 MiB. Any merge could do the same below 128 MiB, since it
took half of the free space. `MergeBudget` now gives merges only what the node can spare without refusing writes. Once it refuses them anyway, the old
limits hold, because only a rewrite ends that. So a step that does not fit waits until writes have used the spare space. The link to the tester's refusals
is inferred, not traced, and that script was not run again.

**Test.** `ScarceDiskMergeTest.rewriteOfADroppedPartitionLeavesTheDiskReserve`, `MergeBudgetTest`, `FailedRepairScenarioTest`, `StateMachineDiskFaultTest.copyThatDoesNotFitUnpinsTheCheckpointOfItsSource`.
