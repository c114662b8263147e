# The Java high-level client's default requests got 400

- **Found by:** an independent tester (a model).
- **Symptom:** With Spring Data's default client, every `terms` facet, `top_hits`, `inner_hits`, `regexp`, suggester, point in time, `multiGet` and
  create got 400.
- **Cause:** The client writes options that the caller has not set, such as `shard_min_doc_count`, `explain: false`, bit masks for flags, null members
  and the versions -3 and -4. The parsers knew none of them.
- **Fix:** They accept each with the values that they can apply, and refuse other values. Shards parse a search's JSON again, so `JsonCursor` records
  syntax that release 0.4.0 refuses, and `CompiledSearch` and the controller's check of alias filters require feature version 5 for it. `fields` is a
  feature that the manual never offered, and is now a listed limit.
- **Also:** A run of every other supported call found five more refusals: the bodies that register a repository, create a snapshot and restore one,
  `group_by` in `_rethrottle`, and `task_id` as a parameter of `_cancel`. Only the receiving node parses these, so they need no feature version.
- **Rejected:** Removing the options at the coordinator, which would parse each such search twice for good.
- **Cost:** These searches get 400 until the upgrade is finalized. Writes, `_mget` and points in time work at once.
- **Test:** `ClientRequestsTest` runs 78 bodies that OpenSearch 3.5's builders produced. `ConnectorRequestsIT.acceptsUnsetOptionsOfHighLevelClient`
  and the two tests after it have the other requests.
