# One read error made a node discard its replicas

Found by an independent tester (a model).

## Symptom

A transient EIO on the newer epoch file made a starting node move its intact data to quarantine. No release had this bug.

## Cause

The [repair of unreadable logs](bug-unreadable-log-never-repaired.md) also ignored an unreadable epoch file, like a torn one. But
that epoch had been announced, so the peers reported a rollback.

## Fix

That part is undone. The start fails with an error that names the file.

## Cost

A permanently unreadable epoch file needs an operator.

## Test

`DataDirectoryTest.readErrorOfAnEpochFileStopsTheStartAndKeepsTheIdentity`.
