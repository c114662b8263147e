# Clients read the 400 of a `HEAD` request as a missing document

**Symptom.** Spring Data's `existsById` was false for a document that exists. It sends `HEAD /i/_doc/7?routing=null`. One `routing` value also failed a whole bulk.

**Cause.** A parameter outside the subset gets a 400 that names it. A response to `HEAD` has no body, and clients test only for 200, so that refusal is a wrong answer.

**Fix.** `routing` is accepted wherever OpenSearch takes it, with the meaning that it has on an index of one shard. The other `HEAD` routes were compared with OpenSearch 3.5, and these also got 400:

| Request | Now |
|---|---|
| A document with `stored_fields` | Accepted |
| An index with `local`, `flat_settings`, `include_defaults` or `ignore_throttled`; an alias with `local` | Accepted |
| `allow_no_indices=false` | 404 if a pattern, or the whole expression, matches nothing |
| `expand_wildcards` in another order, or without `open` | Parsed as a list. Without `open` or `all`, patterns match nothing. |
| A template of any kind | 404, since none can exist |

| Option for `routing` | Verdict |
|---|---|
| Place documents by it | One id could exist twice, and a request without the value would miss a document. |
| Store it and return `_routing` | A new column and log format for a value that selects nothing. |
| **Ignore it** | Chosen. `"_routing": {"required": true}` and queries on `_routing` still get 400, because ignoring those would change results. |

`HEAD` still gets 400 for a malformed request, an alias of several indices, and `preference=_shards:`, which names shards that clients cannot address here.

**Test.** `ConnectorRequestsIT`. Each of these cases fails on 0.3.0 and passes on OpenSearch 3.5. One was left out: OpenSearch answers 200 to `HEAD /absent?expand_wildcards=none`, and we answer 404.
