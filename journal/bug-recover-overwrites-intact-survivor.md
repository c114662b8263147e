# A recovery replaced an intact voter with a copy that had no files

Found by an independent tester (a model).

## Symptom

A new copy of a restored shard had the log and was downloading a checkpoint. One voter crashed and missed a write, and the other
two were lost. After `kavra recover`, 1 of 6,000 documents remained, although the restarted voter had all of them.

## Cause

The recovery selected the longest log, and used the peers' applied indexes to decide whether one could supply the files. A voter
that restarts without a leader has applied only its checkpoint, which preceded the `Restore` entry. A move's `Import` acted alike.

## Fix

Each replica reports its unapplied imports, and whether it holds their files. An import counts as available if a peer has the same
entry and the files of every import up to it. Once the forced survivor has committed that entry, its checkpoint request carries
the position. The peer then applies its log that far and supplies the checkpoint, and the survivor applies the rest of its own log.

Rejected: selecting the voter, which loses the acknowledged writes in the longer log. Also rejected: committing on the peer before
the survivor is forced, since an interrupted recovery could leave applied entries that another leader truncates.

Files whose entry the peer never received are still not used.

## Cost

During a recovery, each remaining replica reads its unapplied log once more, on its writer thread.

## Test

`CopyWithoutFilesRecoveryTest.longerLogIsCombinedWithTheFilesOfARestartedVoter`.
