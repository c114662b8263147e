# A name repeated a `_seq_no` and term

Found by an independent tester (a model) for restores, and the project's own records for alias swaps. An outdated `if_seq_no` matched in the next index of the name, and overwrote a later write.

## Cause

Each index counts `_seq_no` by itself, and only a live reindex changed the term.

## Fix

`PrimaryTerms` gives an index the id of the schema change as its term when it is restored under an earlier name or with aliases, gets an alias that another
index has or had, or becomes the write index of a shared alias. The opening of a restore raises the ids above the snapshot's term, which may be of another cluster.
From feature version 5 on, the map keeps the last 1,000 names that left an index, which covers swaps in two requests.

Rejected: the earlier term plus 1, which a second restore repeats; and a new term for each new alias, which refuses valid conditions.

An index that is created under the name of a deleted one starts at term 1, as in OpenSearch, whose clients and tests expect that.

## Cost

Valid conditions that were read before such a change get 409 once. A live reindex raises the term by more than 1. Version 5 adds `PutReleasedNames`. Before it,
a swap in two requests and a second renamed restore without aliases keep the term.

## Test

`PrimaryTermScenarioTest` and `CombinedOperationsScenarioTest`.
