# A `float` that 0.3.0 inferred rounds new integers

**Found by.** The project's own records.

**How it showed.** A search for 16777216 found a new document with 16777217.

**Cause.** The field refused large fractions, but not integers. The records said that it cannot be told from an explicit `float`, but it has the mark `inferred`.

**Fix.** From feature version 5 on, it refuses an integer that no float equals. A partial update of a document that already holds one still succeeds. In a `float` without the mark, `kavra_write_truncated_total` counts such writes.

**Cost.** Such a write now gets 400, as does a script that leaves such a stored value in a rewritten document.

**Test.** `OldDocumentUpdateTest.inferredFloatRefusesOnlyANewIntegerThatItRounds`, `InferenceContextTest.explicitFloatReportsARoundedInteger`.
