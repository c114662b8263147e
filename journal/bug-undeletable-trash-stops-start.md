# An undeletable directory in the trash stopped a start

Found by a developer (a model) who read `DataDirectory`.

## Cause

`DataDirectory.open` failed if it could not delete `trash/`. A leftover there also failed each later deletion of the same replica.

## Fix

A failed deletion is logged. A deleted replica or a new member gets a name that the trash does not have yet. It costs nothing.

## Test

`DataDirectoryTest.undeletableTrashStopsNeitherAStartNorALaterDeletion`
