# Searches got 404 or mixed two indices during an alias swap

**Found by.** An independent tester (a model).

**Symptom.** `ignore_unavailable` and the first page of a scroll got 404 when an index was deleted. A collapsed hit of the old index had inner hits of the new one.

**Cause.** Names were resolved before the read, whose restart kept the result, or once for each search of a request.

**Fix.** A search gets an `IndexTarget`, which it resolves at every start, and its response lists the indices that it read. `SearchSequence` sends the later searches of a request to those ids, and starts the request again if one is deleted, up to 8 times. The cost is that repeat.

**Elsewhere.** During 80 swaps and deletions on three nodes, `_count`, `_msearch`, `_delete_by_query`, `_explain`, reads by id and `_stats` were right in over 700 requests each. `PUT _settings` with `ignore_unavailable` got 404 in 51 of 824, since the coordinator and then the controller resolved the names. `IndexSelector.applyChange` now repeats it with the latest map, and likewise a mapping change, a block or a deletion (`IndexSelectorTest`).

**Test.** `SearchSequenceTest`.
