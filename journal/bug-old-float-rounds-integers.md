# A `float` that 0.3.0 inferred rounds new integers

**Found by.** The project's own records.

**How it showed.** A search for 16777216 found a new document with 16777217.

**Cause.** The field refused large fractions, but not integers. The records said that it cannot be told from an explicit `float`, but it has the mark `inferred`.

**Fix.** From feature version 5 on, it refuses an integer that no float equals. A partial update of a document that already holds one still succeeds. In a `float` without the mark, `kavra_write_truncated_total` counts such writes.

That first refused every script that read such a stored value or rewrote its document, also for another field. A refused result is now validated again with 0 in place of the
integers that the stored document has in the same fields (`RoundedIntegers`), and then indexed as it is. Validating it by the rules of version 4 would have given its new fields the types of that version.

**Cost.** A write that adds such an integer now gets 400. A script on a document that has one parses it several times.

**Test.** `OldDocumentUpdateTest.inferredFloatRefusesOnlyANewIntegerThatItRounds`, the four `script...AnInferredFloatRounds` tests there, and `InferenceContextTest.explicitFloatReportsARoundedInteger`.
