# A fuzzy text skipped its best hits in a segment with co-occurrence indexes

No release had this bug.

## How it showed

Random searches of real product titles were compared with exhaustive ones on an engine without the indexes, and one of 3,914 differed.
On three nodes with 700,000 listings, 16 of 243 two-word texts with `"fuzziness": "AUTO"` then lacked some of their best ten hits.
None of the same texts did without `fuzziness`.

## Cause

A fuzzy word scores a base score, by its number of edits, plus BM25. If a segment has no other term within the edit distance, the word
is one `TermScorer`. Its `listScoreSums` gave `CooccurrenceScan` only the BM25 weight, so a document's bound was under a third of the
word's score, and the scan skipped documents that could compete.

The base score and the index were written at the same time. `CooccurrenceSearchTest` had no fuzzy query, and a random one would have
passed, since every word of its vocabulary (`w0` to `w2993`) is one edit from another.

## Fix

A term with a base score lists no sum, so a fuzzy text is ranked from its postings, as one with expansions already was.
Adding the base score to the scan's bounds would let such texts use the index. That was not tried.

## Test

`CooccurrenceSearchTest.fuzzyTextWithoutExpansionsEqualsExhaustiveSearch`.
