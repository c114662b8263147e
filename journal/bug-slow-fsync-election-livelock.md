# Slow disks prevented every election

Found by an independent tester (a model).

## Symptom

With 0.9 s for each fsync, no leader was elected within 120 s of a crash.

## Cause

Storing a vote took 1.8 s, and every election was abandoned after at most 1.6 s.

## Fix

The timeout doubles with each further term that has had no leader, up to 16 times. Voters see those terms too, so they wait as
long as the candidate. Starting the timeout once the own vote is durable would not help a fast candidate with slow voters.

## Cost

An election that follows two failed ones starts later.

## Test

`SlowGroupTest.electsALeaderAlthoughVotesAreSlowToStore`.
