# A long setting name stopped the metadata group

**Found by.** An independent tester (a model).

**How it showed.** An index with a token filter whose name had 49,990 characters got 503. The replica of the metadata
group then stopped on every node, again at every restart.

**Cause.** The flattened setting key passed Jackson's limit of 50,000 characters for a name. `RecordCodec` wrote it
into a log entry, and could not read it.

**Fix.** `RecordCodec` has no read limits, so such a log opens. `MapCommitter` encodes and decodes each decision
before it appends it, and answers 400 if that fails. A request may give a setting name of at most 1,000 characters.

**Cost.** The controller encodes each decision twice, and decodes it once more.

**Test.** `RecordCodecTest`, and `MalformedInputScenarioTest`, which also restarts every node.
