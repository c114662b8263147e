# A deletion with `ignore_unavailable` skipped a restoring index

Found by an independent tester (a model). It answered 200, and the index then appeared.

## Cause

`IndexSelector` dropped each name that no open index had.

## Fix

A deletion counts indices that are being created or restored as known.

## Cost

None.

## Test

`IndexSelectorTest.deletionWithIgnoreUnavailableKeepsTheNameOfAnUnopenedIndex`.
