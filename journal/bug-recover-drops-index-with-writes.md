# A recovery dropped a new index that had acknowledged writes

**Found by** a model reading the code, and reproduced in the simulation.

**How it showed.** The only survivor received the shards' logs, but no map in which the index had opened. After the recovery the index was gone.

**Cause.** The controller drops an unopened index whose shard has lost its majority. [The earlier fix](bug-recover-deletes-new-index.md) skips a host
that does not store the map within 2 s.

**Fix.** The controller leaves such an index to the unfinished recovery, and the shards' logs decide. A creation continues on the recovered shards,
and `RestoreRecovery` opens a restore whose partitions are complete. A write session on any shard proves that the index had opened, so it is then
kept even if another shard has no copy.

**Failed attempt.** The mark of an unfinished recovery alone came too late: the new controller had already failed the restore, whose snapshot was
deleted. A controller now runs no schema change or snapshot job until the map records its own group's recovery.

**Cost.** A recovery surveys the shards of running restores.

**Test.** `InterruptedRecoveryTest`, cases `CREATION_MISSING_FROM_THE_MAP` and `RESTORE_MISSING_FROM_THE_MAP`.
