# A Kuromoji bulk held small writes

Found by an independent tester (a model).

## Symptom

Beside a bulk of documents with 130,000 ideographic commas, another client's small write took 8 to 19 s.

## Cause

A document above 256 KB was analyzed twice, to count its tokens and to store them, and Kuromoji scans up to 1,024 characters at each offset of such a run. One such document also
used the whole budget of its log entry, so a small write behind it was deferred, and could meet the bulk again in the next entry.

## Fix

`FieldRecorder` keeps the counted tokens of a Kuromoji field for the second pass, which changes no outcome. From feature version 5, a large document is charged at most half of the budget.

## What failed

A charge of 512 bytes a character in place of 128. Large documents were already one to an entry, so it would only have deferred more small writes.

## Cost

The recording holds up to 80 bytes for each character, 10 MB at the limit, outside the heap's accounts, for one document at a time. An entry can do half a budget more work.
A small write can still wait for two such documents. Before feature version 5 it can still be deferred repeatedly.
On a busy host, the slowest small write took 4.4 s with three nodes on 4 cores. On 3 cores that a test run shared, it took 8.9 s, against the reproduction's limit of 8.

## Test

`LargeKuromojiDocumentTest`, `WriteBudgetTest.largeDocumentPastTheBudgetLeavesRoomForASmallWrite`.
