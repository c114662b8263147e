# A shard that fitted on no node was never repaired

**Found by** an independent tester (a model), with six real nodes whose disks were 55% full.

**Symptom.** 200 s after one node was killed, its shard still had two copies.

**Cause.** A repair copies the whole shard to one node. The moves that would have shrunk it waited for that copy. A substitute that had
failed once was never tried again, although it later had the space.

**Fix.** Once every planned joiner has failed, moves out of the shard start. Once every substitute has failed too, all are tried in turn.

**Cost.** Those moves take disk space until their source has merged. With this fix alone, the tester's cluster was green after two minutes,
but refused items in 79 of 119 bulks; without it, writes were refused for 9 to 19 s and the copy stayed missing.

**Open.** With [paced moves](bug-moves-consume-disk-reserve.md) too, one run refused items in 41 of 104 bulks, with as little as 29 MiB free.
What took that space was not traced, and no test shows it.

**Test.** `FailedRepairScenarioTest`.
