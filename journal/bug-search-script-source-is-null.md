# `params._source` is null in search scripts

**Found by.** An independent tester (a model).

**How it showed.** A `_delete_by_query` with `params._source?.stock ?: 0` deleted every document.

**Cause.** OpenSearch adds the document to `params`, and here they held only the request's values.

**Fix.** `SearchParams` fails a read of `_source`, `_fields`, `_doc` or `doc` with 400, unless the request defines that key. It checks at run time, so it covers computed keys too.

**Cost.** None.

**Test.** `SearchScriptTest.sourceInParamsIsRefused`.
