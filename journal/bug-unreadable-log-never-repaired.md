# A replica with an unreadable log was never replaced

Found by an independent tester (a model).

## Symptom

Reads of one log file failed with EIO. The node tried to open it every few seconds, without end.

## Cause

Only a checksum failure or lack of space led to a replacement.

## Fix

Five failed reads in a row count as damage. The controller still removes the replica only from a group with an intact majority. An
unreadable checkpoint of the metadata group is restored from a peer. An unreadable membership or epoch file stops the start
with an error that names it, since it may be transient or a matter of permissions.

## Cost

None known.

## Test

`ReplicaRepairScenarioTest.nodeWithAnUnreadableFileIsRepaired`.
