# Wrong answers through filtered aliases and templates

**Found by** an independent tester (a model), who sent the same requests to three nodes and to OpenSearch 3.5. No release had these features.

| How it showed | Cause | Fix |
|---|---|---|
| With a filtered alias for each shop on one index, `shop*,-shop1` found nothing. OpenSearch finds the other shops. | An exclusion removed the alias's indices, a rule from before aliases had filters. | The name of a filtered alias removes only itself, if only filtered aliases select the index. |
| A search with only `suggest` and `min_score` returned hits through a filtered alias. | The rewriter recognized a search without a query by its parsed query, which `min_score` wraps. | It looks at the JSON. |
| `_explain` of a document outside the filter answered 404, as if it did not exist. | The filter also applied to the lookup of the id. | A miss is looked up again without the filter, and reported as `matched: false`. |
| A new index with `_source.excludes` also kept the `includes` of its composable template, so reads lacked fields. | `_source` was merged by member, which is right only for legacy templates. | It is replaced. |
| `must_exist: false` got 404, and `true` passed if only one of several indices had the alias. | An omitted value was not told from `false`, and the check was per action. | Three states, checked for each index. |

`listings*,-shop1` still excludes the whole index. Ignoring the exclusion, as OpenSearch does, would let `_delete_by_query` delete the excluded shop.

Two limits were missing. A new index could have any number of aliases. A pattern that selected 200 filters of 40 KB was joined and parsed before any memory
was reserved, and got 400 as "malformed JSON" after 0.3 s. It is now refused by its length.

**Tests.** Six sequences of `request-sequences.yml`, `RequestSequencesIT.newIndexPastTheAliasLimitIsRefused` and `AliasFilterTest`.
