# A deletion of snapshots ignored an excluded pattern

Suspected by an independent tester (a model), and confirmed in a unit test.

## Symptom

`DELETE /_snapshot/backups/daily-*,-daily-keep*` also selected the snapshots that it excluded.

## Cause

The exclusion was read as a pattern that matched nothing.

## Fix

The last matching term decides. An excluded exact name must exist. With an exclusion, `*` leaves a damaged snapshot, whose name is
unknown. Lists of indices already had exclusions.

## Cost

None known.

## Test

`NameExpressionTest`.
