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
| Only extend the page that reaches the total | Every export beside inserts would end with a large page. |

## Without the point in time

A restart of one of its nodes, an eviction or a pause beyond the keep-alive ends the point in time, and at the limit none is created. The export was then incomplete again.

From feature version 5 on, the scroll id counts the returned hits. `ScrollPager` adds all remaining hits to the page that reaches the total, which is the last
page that both kinds of client read. A page without a point in time also creates a new one, so only the matches that began before it add to that page.
If they do not fit the memory of one request, the page gets a 413 that names the cause.

This changes the earlier goal, that every original match is among the first `hits.total` hits. Without a point in time it comes by the end of the page
that reaches the total, and that page can pass both `size` and the total. A client that cuts that page at the total can still omit documents.

No fix avoids both the larger page and the error. An update can make any document match, so telling the original matches from the others takes state
that grows with the writes, and a scroll id never expires.

| Rejected | Why |
|---|---|
| Fail when the point in time ends | Every restart would end every export. |
| Store the `_seq_no` of each document's creation | It changes the files, moves and snapshots, and misses documents that start to match. |
| Omit documents with `_version` 1 above a `_seq_no` | `external_gte` can rewrite an old document with version 1, which would then be lost. |

## Cost

The first page takes two searches and a creation, and a later one two or three searches. An abandoned scroll retains overwritten values for its
keep-alive. One page waits for a failed node of its point in time: in one run, 5.3 s for a paused node and 0.4 s for a killed one.
The page that reaches the total takes two more searches. A client that reads until an empty page can now get the 413 too.

## Test

`ScrollPagesIT.continuousMatchesComeWithinTheTotalWhileOthersStartAndStopMatching`, `continuousMatchesComeByThePageAtTheTotalWhilePointsInTimeEnd`,
`newDocumentsDisplaceNoneAfterThePointInTimeHasEnded` and `pageAtTheTotalGets413IfTheRemainingHitsExceedTheMemoryOfARequest`.
