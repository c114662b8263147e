# A stored integer blocks the updates of documents with a stored fraction

**Found by.** An independent tester (a model).

**How it showed.** After `dynamic` became true, an update mapped the stored price 5 as `long`. An update that reparsed
a document with the stored price 19.9 then got 400.

**Cause.** An inferred `long` refuses fractions, and [the inference](bug-update-skips-dynamic-mapping.md) sees one
stored document.

**Failed attempt.** Mapping short stored integers as `double`. Another tester showed that identifiers were then
rounded, also to `float` by a template, so that a deletion by one `user_id` removed three documents. That is worse
than a refusal, and was undone.

**OpenSearch.** Version 3.5 also maps `long`, and answers 400 if another document has a string there. It accepts the
update of the document with 19.9 and indexes 19: a range above 19.5 then found nothing, and a term query for 19 found it.

**Why it stays.** Once the field is a `long`, the update can only truncate the value, leave it out silently or fail. The
first two give wrong answers, and an inferred field promises to refuse a fraction that it would drop. A better type needs every
stored value of every shard, and none holds both an id above 2^53 and a fraction.

**State.** Open. Map such a field explicitly before changing `dynamic`.

**Test.** `InferenceContextTest` has an expected failure for it, and `storedIntegerGivesAnExactType` for the attempt.
