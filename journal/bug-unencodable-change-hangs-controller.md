# A change that could not be encoded stopped health, or all writes of a node

**Found by.** An independent tester (a model).

**How it showed.** A bulk named an index with an unpaired surrogate. On the controller's node, `/_cluster/health` then
got 503 everywhere. On another node the bulk never ended, and later writes got 429.

**Cause.** Smile refuses such a string. The exception escaped from `MapCommitter`, which dropped every decision of the
batch, or from `Transport.send`, which left the call to the controller incomplete.

**Fix.** `MapCommitter` checks the encoding of each decision alone, and fails all decisions if the append throws.
`Transport.send` returns a failed future. `SchemaResolver` retries only 429 and 503.

**Cost.** None beyond the check of [the long setting name](bug-setting-name-stops-metadata-group.md).

**Test.** `MalformedInputScenarioTest`.
