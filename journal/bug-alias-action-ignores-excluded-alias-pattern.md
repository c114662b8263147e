# An alias action ignored an excluded pattern of aliases

- **Found by:** an independent tester (a model).
- **Symptom:** `PUT /shop-*,-live-*/_alias/x` also changed the index of the alias `live-eu`, which a search excludes.
- **Cause:** `ConcreteIndices` compared an exclusion with aliases by their exact names.
- **Fix:** It matches them as a pattern. As in a search, `-_all` excludes everything, and `-name` before any pattern gets 404.
- **Test:** `ConnectorRequestsIT.aliasIsNotAddedToTheIndicesOfAnExcludedAlias`, which failed without the fix.
