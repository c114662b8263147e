# A part number was inferred as a date

**Found by.** An independent tester (a model).

**How it showed.** The first value of a new field was `1001-12`. The field became a `date`, and `1001-14` and `1001-AB` got
400. No release had this bug.

**Cause.** To [follow OpenSearch](bug-search-small-differences.md), date detection had begun to accept a year and a month.

**Fix.** A date without a day needs a year from 1900 to 2099.

**Cost.** That is a [listed difference](../docs/reference/compatibility.md#differences). A code such as `2011-12` gives `date`, as in
OpenSearch, so its field needs a mapping.

**Test.** `ReferenceResponsesIT.partNumberIsNoDateAndUnindexedFieldExists`.
