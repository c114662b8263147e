# A recovery continued from a copy without files and deleted unreadable voters

Found by an independent tester (a model).

## Symptom

A new copy of a restored shard was downloading a checkpoint when every node crashed. The voters' logs were temporarily unreadable.
After `kavra recover`, health was green with 0 of 6,000 documents, and the voters' files were deleted.

## Cause

A copy stores that it has caught up when its log matches, even if it lacks the files of a `Restore` or `Import` entry. The
recovery relied on that flag. For search replicas this was a regression of f30acdd3.

## Fix

If no running replica can supply the files of an import, and a running node has an unreadable copy, the recovery leaves the shard
closed. A later run reopens it. This holds for any selected copy, also a listed voter. Copies with a damaged checkpoint, or that an
interrupted recovery has closed, do not count.

## Cost

If those logs never become readable, the shard stays closed until a recovery expels their nodes.

## Test

`CopyWithoutFilesRecoveryTest.unreadableVotersAreKept`.
