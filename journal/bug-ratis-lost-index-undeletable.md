# With Ratis, an index without a majority could not be deleted

Found by an independent tester (a model). After one of two disks was replaced, the deletion advised `kavra recover`, which
refused to run. Release 0.2.0 did not have this bug.

## Cause

A node now counts as gone only once a recovery has expelled it, and no recovery ran with `replication.log=ratis`.

## Fix

With Ratis a recovery runs while the metadata group has a majority. It expels the silent nodes, and
[abandons](bug-damaged-log-index-undeletable.md) each lost shard, since that library cannot continue from a minority. The
plan says so.

## Cost

None.

## Test

`LostMajorityIT.ratisIndexWithoutAMajorityBecomesDeletable`.
