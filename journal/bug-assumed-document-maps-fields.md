# An update that gets 404 maps its field

**Found by.** The project's own records.

**How it showed.** After 16 mapping changes in a bulk, the update of a document that the shard had refused made `code` a `long`, and a later valid item got 400.

**Cause.** From then on, the coordinator assumed that an unconditional write succeeds, and did not probe the update.

**Fix.** The assumption is removed. No size of a document makes it safe, since an analyzer can refuse a short text.

**Cost.** Each pair of a write and an update of its id with a new field takes a mapping change. Items that remain after half of the timeout get 429.

**Test.** `ScriptedUpdateIT.updateOfARefusedDocumentMapsNoFieldAfterManyMappingChanges`.
