# One large document caused elections on slow links

Found by an independent tester (a model).

## Symptom

At 100 Mbit/s, a 14 MB document got `write_outcome_unknown` after 30 s of elections.

## Cause

Heartbeats and votes queued behind the entry for longer than the election timeout.

## Fix

Votes use the control connection. When a heartbeat goes unanswered, the leader also sends keep-alives there, for up to 10 s.
Heartbeats themselves stay behind the entries, since one that overtook them would be rejected and restart the transfer.

## Cost

If only the connection for entries is silent, the election starts up to 10 s later.

## Test

`SlowGroupTest.keepsItsLeaderWhileALargeEntryOccupiesTheLinks`.
