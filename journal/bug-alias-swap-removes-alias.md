# An alias swap left the alias on no index

**Found by.** An independent tester (a model).

**How it showed.** `add` to the new index followed by `remove` from a pattern got 200, and the alias was gone. A
`remove` that matched nothing failed the `add` beside it with 404.

**Cause.** A removal matched the aliases as the earlier actions had left them, and each removal had to match.

**Fix.** A removal matches the aliases from before the request. The request gets 404 only if all its actions are
removals that match nothing.

**Cost.** None.

**Elsewhere.** `remove` of `*` after an `add`, and one `remove` for each old index, give the aliases and statuses of OpenSearch 3.5.

**Test.** `IndexDefinitionScenarioTest`.
