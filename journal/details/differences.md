# Every known difference from OpenSearch 3.5

As of release 0.5.0. [The manual](../../docs/README.md) has the summary.

## Differences

| Area | In Kavra Search |
|---|---|
| Visibility | Every acknowledged write is visible to the next read. `refresh` changes nothing. |
| `routing` | As on an index of one shard: an id names one document, and a search reads all of them. The value is not stored, so responses have no `_routing`. |
| Partial results | There are none. A search that cannot reach every partition, or passes its `timeout`, fails. |
| Scores | Term statistics are cluster-wide, and [rounded](../../docs/internals/search.md#paging) in large fields. Hits with equal scores are ordered by a hash of `_id`, not by arrival. |
| Scoring formulas | Average field length counts one token at each position. That changes a score by under 1% with synonyms, and by more with n-gram and shingle filters, and `cross_fields` blends statistics slightly differently. A fuzzy word [scores by its closest expansion](../../docs/internals/search.md#scores-and-order), where OpenSearch adds them all. The expansions of a phrase prefix score as one term, and a match on a boolean field scores 1. |
| `terms` aggregation | Counts are exact, so `shard_size` is not needed and `doc_count_error_upper_bound` is 0. `sum_other_doc_count` includes the buckets that `min_doc_count` drops. |
| `fuzziness`, `match_phrase_prefix` | Every expansion matches, whatever `max_expansions` is. OpenSearch keeps that many on each shard, so it can have fewer hits. |
| Unquoted numbers | A query's number keeps its text, as a document's does: `1.10` finds the keyword that `1.10` stored. OpenSearch searches for `1.1`, which is another document's. |
| Unpaired surrogates | A string with half a surrogate pair gets 400, except as a value in a document. OpenSearch reads it as U+FFFD, and so can match or delete other documents. |
| Patterns | A field's filters change only the literals of a `wildcard` or `regexp`, and `trim` or an anchored replacement only its ends. They never remove every literal of a pattern of unlimited length, and do not resize a range. OpenSearch turns `\D` into `\d` and `red *` into `red*`, and can make `*-*` match everything. |
| `phrase` suggester | Its language model counts documents, not occurrences. Scores differ, and the order can. |
| `nested` | A query's or aggregation's `path` must be below the enclosing one, or the search gets 400. `docs.count` leaves out the elements. Sorted `inner_hits` honour `track_scores`, which OpenSearch ignores there. |
| `sort` with `mode: sum` | A sum of integers saturates, where OpenSearch's overflows. |
| `_source` filter in a mapping | Excluded fields are stored, and only hidden from reads. They are not highlighted, even with `store`. |
| Highlights | Escaped by default if the tags are HTML, and then always in a `phrase` suggestion. A keyword with a normalizer is shown as it was written. A phrase is marked only where it matches; OpenSearch also marks its words beyond `slop` if they are swapped or repeated, and anywhere inside `function_score`. Overlapping matches are marked whole; OpenSearch ends the mark with the last to start, as in `<em>all-in</em>-one`. A nested field with `store` is highlighted outside `inner_hits` too; OpenSearch omits its matches there, though not without `store`. Fragments never overlap, and a phrase prefix marks one word of a shingle; OpenSearch can repeat text, and mark the next word. |
| Regular expressions in definitions | They have [RE2's meaning](../../docs/reference/mappings.md#analysis), since Java's matcher can overflow the stack. |
| `filter_path` | An exclusion keeps arrays and objects that were already empty. OpenSearch drops those on its path, so `-**.x` turns a source's `[[], [1]]` into `[[1]]` and hides every alias. |
| Inferred numbers | An integer beside a fraction in one request gives `double`. A later fraction changes an inferred `long` to `double`, where OpenSearch truncates it. |
| `histogram` of a `scaled_float` | Bounds are rounded as in `range`, unless the interval is under one unit of the field. With an interval of 0.05, OpenSearch counts 0.15 in bucket 0.1. |
| Inferred dates | A month such as `2026-01` gives a date only in the years 1900 to 2099. OpenSearch also infers one from the part number `1001-12`, and then refuses `1001-14`. |
| Named date formats | A year has four digits. OpenSearch also reads `0`, `26` or `12026` as a year under `date`, before it tries an epoch format, and reads 30 February. `date_time` also accepts a missing time, fraction or zone, and so a year. Of the week, time-only and ordinal formats, only `ordinal_date`, `hour_minute` and `hour_minute_second` exist. The others, and the prefix `8` before a name, get 400. |
| Time zones of aggregations | An epoch time is an instant in every zone; OpenSearch shifts it. A repeated local time is its first occurrence; OpenSearch takes the second if that is at UTC, as in London. OpenSearch reads and prints `basic_date` in UTC, and a zone's name in `date_time_no_millis`. |
| `upsert` | Validated, and its new fields mapped, even if the document exists. |
| `dynamic_templates` | If a template disables an object, a dotted name below it adds no field either. OpenSearch lists a field that later documents do not fill, or refuses it under `strict_allow_templates`. |
| Phrases | The gap of a stop word inside a synonym or a split word stays where it is. OpenSearch moves it, so that `3-in-1 printer` can miss its own text. |
| `synonyms` as one string | Each line is a rule. OpenSearch also splits at commas, so that `tv, television` does nothing. |
| `_analyze` | The filter names `edge_ngram` and `common_grams` have the defaults of their types. In OpenSearch that depends on whether the path has an index. |
| Default analyzers | `default_search` and `default_search_quoted` do not replace a field's own analyzer. In OpenSearch they do, so a stemmed field misses its own words. |
| `pattern*,-alias` | Excludes the alias's indices. OpenSearch ignores the exclusion, also when it deletes by query. If the alias and all selected names of an index are filtered aliases, only that alias is excluded. After `filtered,index*,-index`, the filter applies; OpenSearch returns the whole index. |
| Index expressions that select nothing | A read may exclude a name that does not exist, so lists that spare OpenSearch's own indices work; a change gets 404, as every request does in OpenSearch. A change of mappings, settings or aliases accepts a pattern without a match beside other names. `HEAD`, a point in time and changes get 404 if nothing is selected. `a,-a` gets 404 even with `ignore_unavailable`. `_cluster/state` leaves out unknown names. |
| `query_string` | `_id:(1 2)` finds both ids. OpenSearch searches for the id `1 2`. It also skips a keyword with `index: false` for `*oak*`, though not for `oak*`. |
| `search_after` | A number is not rounded to the field's type, and a `float` is compared with another type by the digits shown. OpenSearch skips documents if indices map the field differently. |
| `date_histogram` | A date in a `format` with `YYYY` but no week gets 400. OpenSearch ignores its month and day. In an empty parent bucket, OpenSearch applies `offset` to `extended_bounds` twice. |
| Aggregations over several indices | An index without the field reads `missing`, bounds, `include` and `exclude` by the type and format that another searched index gives it. OpenSearch guesses a type, and so counts one value twice, puts `20260316` in 1970, or fails. |
| `top_hits` sorted by `_score` | Hits show their score with any order of the keys. OpenSearch shows null unless descending `_score` is the only key. |
| `top_hits` below `global` | Scores are 1. With `sort` and `track_scores`, OpenSearch scores by the query, and fails on a hit that does not match it. |
| `exists` | Always matches a text value without tokens, such as `""`, and a value of a field with neither an index nor doc values. In OpenSearch, a negated `exists` on such a field matches every document. |
| `ignore_malformed` | Hits have no `_ignored` field. |
| `detect_noop` | `1.10` differs from `1.1`, except in a numeric field without `copy_to` or a string sub-field. OpenSearch compares them as doubles. |
| `epoch_second` | The last millisecond of 1969 is `-0.001`. OpenSearch shows `-1.999`, and reads `-1.5` as half a second before 1970. In `search_after`, a string that would be a date after the year 9999 is the milliseconds of a hit, and other digits get 400; OpenSearch reads seconds, and returns a wrong page. |
| `range` query | A second bound on one side gets 400, even `null`. OpenSearch discards the first, so `{"gt": 1, "gte": null}` matches every value. |
| `terms` aggregation | `"include": []` gives no buckets. OpenSearch gives none for a keyword, but all for a number, date or boolean. |
| A new field with a fraction | It becomes `double`. OpenSearch's `float` rounds later integers beyond 2^24. |
| `geo_point` | Coordinates are rounded to seven decimals, so distances differ by about 1 cm. `plane` distances cross the antimeridian. A partial update must give a whole point. |
| `composite` | A document counts once in a bucket. OpenSearch counts it for each of its values that falls there. |
| `percentiles` | `tdigest` and `hdr` select only the rule for ranks. Their parameters have no effect. |
| `range` aggregation | Bounds are rounded to a `float` or `scaled_float` field's precision, as in a `range` query. |
| `missing` | A fraction is kept in `terms` on an integer field. On a `float` field it is rounded like a stored value. |
| `random_score` | A hash of `seed` and `_id`, or of the lowest value of `field`. `_seq_no` stands for `_id`, so updates keep the order. The numbers differ from OpenSearch's, which depend on the shard. |
| `more_like_this` | Terms are selected once for the whole index, from the 2,048 most frequent of each field's examples; equal weights are ordered by term. `_index` must be a searched index. Without `fields`, all text fields of a document count. `fields` also applies to a `doc`, of which OpenSearch uses every field. An example has the values that `copy_to` adds. A document in `unlike` also removes words of a text in `like`. The selected terms are highlighted. Scrolls, by-query requests and alias filters refuse it. |
| `search_as_you_type` | A phrase is scored on the field that it names; OpenSearch uses the shingles. A prefix on a shingle field needs a whole shingle; OpenSearch also matches the last words of a text, and the spaces that it pads them with. |
| `matched_queries` | In the order of the request, inner queries first. The last query with a name has it. A name inside `nested` shows only in the inner hits of that path, even with `include_in_parent`. `include_named_queries_score`, and `_name` in an alias filter, get 400. |
| `min_score` in `function_score` | Always compared with the boosted score. OpenSearch leaves the boost out if `size` is 0. |
| `rescore` | The window has the best hits of the whole search, not of each shard. |
| `collapse` | A document with several values is grouped by the lowest, also in `inner_hits`. OpenSearch fails. It also loses the inner hits of a key that a second normalization changes. |
| `explain` | The same scores, in a tree with other descriptions. Hits have no `_shard` or `_node`. |
| Point in time | It also fixes `now` and the mapping, and [ends](../../docs/reference/api.md#point-in-time) after 24 hours or when it keeps too much heap or disk. |
| Scroll | [No snapshot](../../docs/reference/api.md#reading-or-deleting-every-match), and no order by score unless `sort` asks for it. |
| `_seq_no`, `_primary_term` | `_seq_no` counts within a partition, from 2^34 times its generation, and `_primary_term` belongs to the index. It is 1 until the index is restored under an earlier name or with aliases, is created under a former alias, gets an alias that is or was a name of another index, or becomes the write index of an alias. An earlier `if_seq_no` then gets 409, also for an unchanged document. `if_seq_no` works as usual. |
| `_shards` of a write | Counts the one replicated shard, not its replicas. Success means that a majority has the write. |
| `wait_for_active_shards` | Only 1 is accepted; a write always waits for a majority. |
| `_bulk` | A malformed `update` body or a missing `_id` fails only its item. OpenSearch fails the whole request. |
| Errors | A search error is not wrapped in `search_phase_execution_exception`. Most messages are worded differently. |
| Replicas | `number_of_replicas` is 2 by default. In health and `_cat/shards`, a shard's leader is its primary. |
| Formats | JSON only, without comments. Responses are not compressed. `_cat` has fewer columns. |
| `GET /` | Reports version 3.5.0, the API that clients should use. `version.kavra` is the product's version. |
