# An export that stops at `hits.total` omitted unchanged documents

Found by an independent tester (a model).

## Symptom

Beside 200 inserts a second, elasticdump omitted 174 to 322 of 30,000 unchanged documents, and exited with 0.

## Cause

It stops after the `hits.total` of the first page. A scroll in the order of ids also returned later documents, each of which displaced an old one.

## Fix

If such a scroll has a second page, its first comes from a new point in time. `PointInTimeScroll` lists the ids of each later page there,
and reads their current versions. It fills the gaps of deleted documents with the next current matches, so pages stay full, and the hits
before any position never outnumber those of the point in time. Both orders are the same, so the scroll continues if the point in time ends.

| Rejected | Why |
|---|---|
| Omit documents above a `_seq_no` | An update raises it too. No stored value tells a new match from an updated one. |
| Omit those that also have `_version` 1 | It misses external versions, updated inserts, and documents that start to match. |
| Report a higher total | Clients show and compare it. |
| Extend the page that reaches the total | Its size has no bound. |

## Still open

A scroll that has no point in time behaves as before: after a restart of one of its nodes, an eviction, a pause beyond its keep-alive,
at the limit of points in time, and before finalization. Failing it instead would break the clients that read until an empty page, which are correct.
`ScrollPagesIT.newDocumentsDisplaceNoneAfterThePointInTimeHasEnded` is expected to fail.

## Cost

The first page takes two searches and a creation, and a later one two or three searches. An abandoned scroll retains overwritten values for its
keep-alive. One page waits for a failed node of its point in time: in one run, 5.3 s for a paused node and 0.4 s for a killed one.

## Test

`ScrollPagesIT.continuousMatchesComeWithinTheTotalWhileOthersStartAndStopMatching`.
