# The end of a move indexes a field that was mapped after its documents

- **Found by:** an independent tester (a model).
- **Symptom:** Documents were written during a move, and a sub-field was then mapped. At the cutover, with no write, its matches rose from 5 to 30.
- **Cause:** The target analyses the changed documents under its current mapping. The source had analysed them under the earlier one.
- **Fix:** After the target has stored a batch, `LateFieldCheck` tests whether one of its documents has a value in a field that the source has not indexed, and the source then aborts the move. The next export has that document as it is indexed. The check waits until the source's schema is as new as the target's, and the activation carries no document. No message changes, so this holds before the finalization too.
- **Failed:** The first fix checked before sending, and missed a field that the target got before the source.
- **Rejected:** Sending each document's mapping, since no shard keeps earlier mappings. Aborting at every late field, since one object with `dynamic: false` makes every new field late. Letting the target refuse a batch of an older epoch, which needs feature version 5.
- **Cost:** The partition is copied again, and a manual move must be repeated. A fence with changes lasts for one more entry of the target's log; that time was not measured. If the source lacks the target's schema, the move waits, or is aborted after a second once it is fenced. With `false_allow_templates`, or a template with `null_value` or `copy_to`, each batch takes a second entry to read the target's epoch.
- **Tests:** `PartitionMoveIT.moveDoesNotIndexAFieldThatWasMappedAfterItsDocument`, and `LateFieldMoveTest`, of which 11 cases failed with the first fix.
