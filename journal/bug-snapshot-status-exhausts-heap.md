# Status requests decoded all snapshots at once

Found by an independent tester (a model).

## Symptom

50 concurrent status requests ended the node.

## Cause

Each request decoded the content of every snapshot concurrently, outside the accounts.

## Fix

`ReadSequencer` runs these reads one at a time for each repository, and concurrent requests share them. The response is written
one snapshot at a time.

## Cost

The status of many snapshots is read sequentially.

## Test

`ReadSequencerTest`.
