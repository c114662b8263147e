# A generation that a recovery had lost used its `_seq_no`s again

**Found by** an independent tester (a model).

**How it showed.** The survivor had missed a rollover. After the recovery and another rollover, a conditional write with the `_seq_no` of a lost
write got 200.

**Cause.** A recovery skipped numbers only in the partitions that it knew.

**Fix.** `CreatePartitions` carries the number of recoveries of the map, and a later generation skips 2^30 numbers for each, modulo 8. The shard's
own count would not do, because another shard may get the partition. Older entries lack the number and replay as before.

**Regression.** Another tester found that a second recovery then reused numbers: a survivor that lacked the new partition also started it at 2^30.
`ResumeShard` now skips a further random count below 2^29.

**Cost.** One more field in each of two format-3 commands.

**Test.** `RecoveryScenarioTest.sequenceNumbersOfALostGenerationAreNotUsedAgain` and `secondRecoveryDoesNotRepeatTheSequenceNumbersOfTheFirst`.
