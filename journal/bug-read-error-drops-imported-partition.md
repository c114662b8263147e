# A read error dropped an imported partition

Found by an independent tester (a model).

## Symptom

EIO on the files of an import, during a start only, left a single copy unavailable. `kavra recover` then continued without the
intact files and deleted them.

## Cause

The error counted as damage, so the replica opened without the import and never loaded it again.

## Fix

An unreadable import fails the opening of the replica, which is repeated. After five failures it counts as unusable, like an
unreadable log.

## Cost

None known.

## Test

`SingleCopyFaultScenarioTest.importThatWasUnreadableAtTheStartIsLoadedLater`.
