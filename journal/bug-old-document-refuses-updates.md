# A document of an earlier release got 400 for every update

**Found by** an independent tester (a model).

**How it showed.** A document that 0.2.0 had stored, with a long token and `copy_to`, got 400 for a price update after the upgrade.

**Cause.** An update validates the whole merged document by the current rules, and even a numeric one does so after a late field. The test
shows the same for other stored values: a [token of over 32,766 bytes](../docs/internals/storage.md) anywhere, unmapped values from which no mapping can be
inferred, the invalid value of a late field with `copy_to`, and names or value counts that only 0.1.0 accepted.

**Fix.** In an index from an earlier release, an update that gets 400 is indexed without the invalid stored values, as in a move. That requires a
valid patch, and either a numeric update or a merged source that the parser of some release accepts. A numeric update that would get 413 is
applied in place. Only entries of version 3 change. Moves already skipped such values, and a restore parses nothing.

**Limits.** An update that reindexes a document still needs it to fit the limits on size and memory. After `dynamic` becomes true, its stored
fields must fit `index.mapping.total_fields.limit`, which can be raised.

**Cost.** Such an update parses its document up to five times.

**Test.** `OldDocumentUpdateTest`.
