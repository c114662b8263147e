# A limited key passed a filtered alias

**Symptom.** On three nodes, a key for `shop-*` sent gets and deletes to 20 names while an administrator made each a filtered alias of another index.
34 gets returned a document outside the filter, and one delete removed such a document. Once a node knew the alias, it answered 403. No release had the bug.

**Cause.** The REST layer checked the filter against the node's map, where an unknown name passed. The request then fetched a newer map and resolved the name again.

**Fix.** The REST layer checks only the name. `GetService` and `WriteValidator` check the index at each resolution, and the shards' schema epoch refuses a stale one.
The test then showed that a refused write could still add a field, so the write of a limited key confirms the map before it changes a mapping.
A read also refreshes the map before it answers 403, since a stale map refused an alias whose filter had been removed.

**Test.** `IndexScopeScenarioTest` keeps one node's map stale while a filter is added or removed.
