# `_delete_by_query` deleted from the index that took over its name

**Found by.** An independent tester (a model).

**Symptom.** While a deletion ran, its index was replaced by one with the same ids and `_seq_no`s. One batch of documents that did not match was deleted from the new index, with 200.

**Cause.** The deletes named their index. When the old shard refused them, the write coordinator resolved the name again, as it must for plain writes.

**Fix.** `WriteRequest` can carry an index id, and gets 404 once that index is gone. `SearchSequence` pins the searches to the same ids, so an empty page of the new index no longer ends the request with 200. Scrolls and deletions on exact names no longer need the controller. A client's own `if_seq_no` write still follows its name: the request does not say from which index its number came.

**Test.** `PinnedWriteScenarioTest`, and `QueryDeletionTest`, which checks the id of every delete.
