# A recovery waited for the files of an import

Found by an independent tester (a model). The survivor had the `Import` entry of a move but not its files. `kavra recover`
failed after 5 minutes, and the index stayed unavailable.

## Cause

A replica that cannot apply an entry waits for a peer's checkpoint, also when no peer is left. The same held for `Restore`.

## Fix

If another remaining replica has applied the entry, the survivor copies its checkpoint, even from a search replica.
Otherwise it starts those partitions empty, applies the rest of its log, and writes a checkpoint. If the source still has
the partition, that copy is preferred. A downloaded checkpoint from beyond the end of the log is discarded.

Of survivors with equal logs, one that holds the files is chosen. The checkpoint records which partitions started empty, since
the first version forgot that in a crash and then preferred the empty copy.

Rejected: truncating the log at that entry, which loses every later write to the other partitions.

## Cost

None.

## Test

`RecoveryScenarioTest.survivorWithoutTheFilesOfAnImportKeepsTheWritesAfterIt`, `survivorThatHoldsTheFilesOfAnImportIsPreferred`
and `interruptedRecoveryStillPrefersTheSourceToAnImportWithoutFiles`.
