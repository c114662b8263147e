# Query strings dropped a quoted phrase of stop words

**Found by.** An independent tester (a model).

**Symptom.** `"this is it"` found nothing although `search_quote_analyzer` keeps those words.

**Cause.** A separate test for an empty text used the search analyzer.

**Fix.** The one analysis that builds the query also decides whether it is empty. It has no cost.

**Test.** `ReferenceResponsesIT`: "quoted stop words".
