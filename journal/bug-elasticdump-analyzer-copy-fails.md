# elasticdump's `analyzer` step copied nothing

- **Found by:** an independent tester (a model).
- **Symptom:** `--type=analyzer`, `mapping` and `data` each exited with 0, and the copy had neither analyzers nor mapping.
- **Cause:** The step creates the index, closes it, sets the analyzers and opens it. `_close` had no route, and elasticdump ignores that refusal in
  its exit status.
- **Fix:** An open index without fields accepts any analyzers, so `_close` succeeds for it and reports `"closed": false`. For an index with fields it
  gets a 400 that names the alternatives. `_open` checks the names. The export of an index with a `store: true` field fails visibly, and needs stored
  fields in hits, which the manual never offered; the tool's limits give the option that avoids it.
- **Rejected:** A write block in place of closing: `_open` would then lift a block that an operator has set.
- **Cost:** Unlike in OpenSearch, an index without fields still takes writes after `_close`.
- **Test:** `ConnectorRequestsIT.setsAnalyzersOfNewIndexBetweenCloseAndOpen`.
