# A part number was inferred as a date

**Found by.** An independent tester (a model).

**How it showed.** The first value of a new field was `1001-12`. The field became a `date`, and `1001-14` and `1001-AB` got
400. No release had this bug.

**Cause.** To [follow OpenSearch](bug-search-small-differences.md), date detection had begun to accept a year and a month.

**Fix.** That change is undone. An inferred date needs a day.

**Cost.** `2026-01` gives `text`, which is a [listed difference](../docs/compatibility.md#differences).

**Test.** `ReferenceResponsesIT.partNumberIsNoDateAndUnindexedFieldExists`.
