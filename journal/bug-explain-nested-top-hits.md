# `explain` with nested `top_hits` got 500

**Found by.** An independent tester (a model).

**Symptom.** The fetch threw `ArrayIndexOutOfBoundsException`.

**Cause.** The hits of aggregations were explained too, with an element's number as a document number.

**Fix.** Only the hits of the page are explained, as in OpenSearch.

**Test.** `ReferenceResponsesIT`: "explain with nested top hits".
