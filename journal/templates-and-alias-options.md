# Templates, alias options and the wrapper query

Spring Data did not start, and pipelines that create indices from templates or write through an alias got 400.

## Where templates are applied

| Option | Verdict |
|---|---|
| The controller merges them | It would need the request's JSON beside the parsed definition, and so two paths until finalization. |
| The coordinator confirms the latest map first | A round trip for every creation, and a template can still change before the commit. |
| The coordinator merges and sends a hash of the templates that it used | Chosen. On a mismatch the controller answers `StaleMap`, and the request is built again. Without a matching template, the bytes are those of 0.3.0. |

Wrong guess: that legacy templates merge a field's parameters and concatenate dynamic templates. OpenSearch 3.5 replaces
each top-level field and the whole list. Running `RequestSequencesIT` against it showed that.

Two patterns of one priority count as overlapping if one matches the other's shortest name. `a*` and `*b` pass, and
the template whose name sorts last applies to `ab`.

## Where alias filters are applied

One alias can have another filter on each index, and a search resolves its names again when it restarts. So the coordinator
rewrites the search for each index as it compiles it, and shards see an ordinary `bool`. A change of options advances the schema
epoch without serving the previous one. Later searches of a request, and a scroll id, carry the filters of the first.

A filter beside a highlight is negated twice, so that its terms are not marked. Neither that nor the rewriting was timed.
OpenSearch is believed to filter below `global` too, which a rewritten query cannot do, so that gets 400.

elasticdump found a bug: a later action of one `_aliases` request dropped the options that an earlier one had set, because each
successor was derived from the published definition. It now takes the planned options. `request-sequences.yml` has the case.

## Wrapper

The coordinator splices the decoded query into the JSON and parses it again. Limits then count it, and a 0.3.0 node never sees one.
