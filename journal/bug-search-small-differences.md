# Seven unlisted differences from OpenSearch

**Found by.** An independent tester (a model).

**Symptom.** A phrase ranked its rare synonym first. `default_search_quoted` was ignored. `_source.excludes` left `{}` in
arrays. `_msearch` refused a leading newline. `2026-01` was inferred as text. A sort by `brand.` did not sort. A very long
`fixed_interval` got 500.

**Cause.** Each path of a phrase had its own weight. The sort used the name as typed. `DateRounding` recursed once for each
transition. The others were missing or different rules.

**Fix.** The paths of a phrase are one `PostingsKey.Alternatives` with one weight, and are evaluated whole and cached, no
longer lazily. A first attempt skipped synonyms with frequency 0, but statistics gave 1 for an absent term; `EXACT_FREQUENCY`
gives 0, and needs an extra round if the version has dropped rare terms. Inferring a date from every year and month was tried and
undone: the part number `1001-12` became a date too, and later ones were refused. Only the years 1900 to 2099 now give one, in
entries of version 3, since the type selects a template. The remaining difference is listed. The rounding is
a loop.

**Elsewhere.** A quoted `query_string` with a synonym has the scores of OpenSearch 3.5. `match_phrase_prefix` has its hits and order.

**Test.** `ReferenceResponsesIT`: "phrase with synonyms", "default quote analyzer", "source excludes", "request options",
"daylight saving gap", "month detection". Also `sortIgnoresTrailingDotOfFieldName`.
