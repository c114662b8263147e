# A numeric update did not copy a value that a late field ignores

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A field with `copy_to` was mapped after its document. If `ignore_above` or `ignore_malformed` dropped the value, or
it was null or empty, a price update left the copy out of a target that had other values.

**Cause.** The update looks for a field that has values in the source and none in the index. Here there was none.

**Fix.** In entries of version 3, a copy of an ignored value also makes the update analyse the document.

**Cost.** Such a document is analysed once more after each late field, even if it has the copy.

**Test.** `UnindexedFieldStateTest.copyOfAValueThatTheLateFieldIgnoresIsIndexed`.
