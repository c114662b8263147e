# A stored integer blocked the updates of documents with a stored fraction

**Found by.** An independent tester (a model).

**How it showed.** After `dynamic` became true, a stock update mapped the stored price 5 as `long`. Every update of a
document with 19.9 then got 400.

**Cause.** An inferred `long` refuses fractions, and [the inference](bug-update-skips-dynamic-mapping.md) sees one
stored document. No release had this bug.

**Fix.** A stored integer of up to nine digits gives `double`, unless a template matches it.

**Cost.** OpenSearch maps `long` here, and truncates the fractions.

**Test.** `InferenceContextTest.storedIntegerGivesAFieldThatHoldsTheFractionsOfOtherStoredDocuments`.
