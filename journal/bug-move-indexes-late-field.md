# The end of a move indexes a field that was mapped after its documents

- **Found by:** an independent tester (a model).
- **Symptom:** Documents were written during a move, and a sub-field was then mapped. At the cutover, with no write, its matches rose from 5 to 30.
- **Cause:** The target analyses the changed documents under its current mapping. The source had analysed them under the earlier one.
- **Fix:** The source aborts the move before it sends a document with a value in a field that it has not indexed. The next export has that document as it is indexed.
- **Rejected:** Sending each document's mapping, since no shard keeps earlier mappings. Aborting at every late field, since one object with `dynamic: false` makes every new field late.
- **Cost:** The partition is copied again, and a manual move must be repeated.
- **Limit:** A document that is sent after the target has the field, and before the source has it, still gains it.
- **Test:** `PartitionMoveIT.moveDoesNotIndexAFieldThatWasMappedAfterItsDocument`.
