# A stored integer blocks the updates of documents with a stored fraction

**Found by.** An independent tester (a model).

**How it showed.** After `dynamic` became true, an update mapped the stored price 5 as `long`. An update that reparsed
a document with the stored price 19.9 then got 400.

**Cause.** An inferred `long` refuses fractions, and [the inference](bug-update-skips-dynamic-mapping.md) sees one
stored document.

**Failed attempt.** Mapping short stored integers as `double`. Another tester showed that identifiers were then
rounded, also to `float` by a template, so that a deletion by one `user_id` removed three documents. That is worse
than a refusal, and was undone.

**State.** Open. Map such a field explicitly before changing `dynamic`.

**Test.** `InferenceContextTest` has an expected failure for it, and `storedIntegerGivesAnExactType` for the attempt.
