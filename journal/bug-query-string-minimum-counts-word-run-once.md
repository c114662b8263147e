# `query_string` counted adjacent words as one clause

**Found by** an independent tester (a model).

**Symptom.** On one field, `red sofa -oak` with `minimum_should_match: 2` found nothing, and with `100%` found either word.

**Cause.** The code relied on Lucene's parser to add the words of adjacent terms to the enclosing query. The Lucene version in use no longer does.

**Fix.** From feature version 5, `QueryStringExpander.addClause` adds them. A group in parentheses, and one term that gives several words, stay one clause.

**Test.** `QueryStringClausesTest`.
