# Requests during a restore

Found by an independent tester (a model). A write to a restored alias created an index of that name, which failed the
restore after the whole download. Deleting an index whose download was complete did not cancel the restore. Cluster health
was green meanwhile.

## Cause

Index creation ignored the aliases of unopened indices. Only a running download checked that its index existed.
`HealthReport` covered only open indices.

## Fix

A restore reserves its aliases: a write gets 503 and an explicit creation 400, unless an open index has the alias too.
`SnapshotPlanner.findRestoreFailure` fails a running or waiting restore once one of its indices is deleted, and is checked
again in the entry that opens them. Cluster health includes unopened indices.

## Cost

None.

## Test

`RestoreScenarioTest.writeToARestoredAliasCreatesNoIndex` and `deletingACompleteIndexCancelsTheRestore`.
