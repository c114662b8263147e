# An index was deleted while a partitioned node served it

Found by the project's own records, and confirmed on real processes by an independent tester (a model).

## Symptom

A node with an index's only copy was cut off, and a replacement started under its DNS name. The index could then be deleted and
created again, while the old node returned old documents and acknowledged writes.

## Cause

`Majorities` took a node as gone once another ran at its advertised address. A name or an address can move to another machine.

## Fix

Only a node that `kavra recover` has expelled counts as gone. The scenario test that deleted an index right after its disks were
replaced expected the faulty behaviour. It now expects 503 first, and success after a recovery.

## Cost

Deleting an index that has lost a majority always takes `kavra recover`.

## Test

`AbsentNodeScenarioTest.newNodeAtTheAddressOfTheOnlyCopyPermitsNoDeletionBeforeARecovery`.
