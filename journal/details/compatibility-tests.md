# Comparisons with OpenSearch

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

## Official clients

`bin/test` runs every supported call through `opensearch-java` 3.10 (`JavaClientIT`) and
`@opensearch-project/opensearch` 3.10 (`JavaScriptClientIT`, which needs Node.js), against three node
processes. That includes the snapshot calls and the clients' helpers with their default options. Each test fails if one of
the server's OpenSearch routes had no successful call. With `-Ddisposable.cluster.url=URL` they run against that cluster instead,
which needs `path.repo`, and delete all its indices.

## Shop systems

These ran once, by hand, against both systems.

| System | What ran | Result | Gets 400 |
|---|---|---|---|
| Magento | Its index definition, category page, quick search and suggestions, transcribed from its source | Equal, apart from the suggestion's score | Scripts |
| Shopware | Its storefront and administration settings and its product mapping; its listing and search, transcribed | Equal, apart from a score on a field with stacked tokens | Search scripts, which sort and filter its advanced prices; two-level `collapse` |
| Spryker | Its page index; its catalogue search and facets, transcribed | Equal | |
| Searchkick | 384 of its own tests, on models without geo, vector and `rank_features` fields or routing | 327 pass, and 342 on OpenSearch | Vector and `rank_features` fields; `script` queries, `indices_boost`. Its use of `more_like_this`, geo fields, `date_range` and points in time is untested. |

## Random requests

`RandomRequestsIT` generates index definitions, writes, analyses and searches from a
[grammar](../../acceptance/src/test/resources/differential/requests.grammar), which avoids the differences above.
It sends them to one shard of OpenSearch and to three shards whose partitions move meanwhile, and compares whole responses.
It reduces each difference to the smallest request and the fewest writes that show it.

    bin/test --long RandomRequestsIT -Dopensearch.url=http://127.0.0.1:9201 -Dseed=1 -Dscenarios=100 -Dreads=150

`-Drule=analyze` selects one rule of the grammar. `bin/test` replays scenarios whose responses `-Drecord=true` has
stored, so it needs no OpenSearch.

These take the same `-Dopensearch.url` and `-Dseed`, and one node. OpenSearch needs `script.disable_max_compilations_rate: true`.

| Test | Compares |
|---|---|
| `DateComparisonIT` | Each named format that both systems have, on values, bounds and printed keys. Date math and histograms near the clock changes of 11 zones. |
| `IndexExpressionComparisonIT` | The indices and documents that names, aliases, patterns and exclusions select on 26 kinds of request. Snapshots and the deletion of indices are left out. |
| `ScriptComparisonIT` | Update scripts with the members that the manual lists. `-Drule=ranking_search` above has the search scripts. |
| `TextComparisonIT` | Hits and scores of `more_like_this` and `search_as_you_type` over several fields |

`ReferenceResponsesIT` checks [single requests](../../acceptance/src/test/resources/differential/reference-responses.yml) against
OpenSearch's responses. `PlacementIndependenceIT` (`-Dseed`, `-Dreads`) requires the same hits, order, scores and errors from
one shard as from four, also during and after moves, and after a drain.

## Comparison on real products

These tests need a running OpenSearch, whose index `icecat` they replace, and a directory
(`-Ddata.directory`) with two public data sets. `icecat/` holds `1.json.zip` to `4.json.zip` (19,406
products from Icecat) and `Broad_Query_Set_rated.csv` (135 queries) from the
[Chorus](https://github.com/querqy/chorus) project. `esci/train.json` holds shopper queries from
Amazon's Shopping Queries Dataset, as subset by [Rec-R1](https://github.com/linjc16/Rec-R1).

    bin/test --long DifferentialIT -Dopensearch.url=http://127.0.0.1:9201 -Ddata.directory=DIR

| Test | What it does | Result with OpenSearch 3.5 |
|---|---|---|
| `IcecatClientIT` | Imports the products into three nodes. Through the JavaScript client, runs each query with `or` and `and` while prices change. | All 270 hit counts are equal and scores agree to 2 parts in 10 million. Each of 1,996 price changes is seen by the next search on another node. |
| `DifferentialIT` | Runs [86 kinds of search](../../acceptance/src/test/resources/api/icecat-searches.yml) with 201 query texts on six nodes. OpenSearch gets a `shard_size` and `max_expansions` large enough to be exact. | Hit sets, counts, aggregations, sorted pages and highlights are equal. Scores agree to 0.01%, apart from the scoring formulas above. |
