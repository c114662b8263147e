# An alias stored a `wrapper` that release 0.4.0 cannot decode

**Found by.** An independent tester (a model).

**Symptom.** Before the finalization, an alias accepted a `wrapper` filter with line breaks in its Base64. Nodes of 0.4.0 then answered 400 to every search of it, also after a rollback.

**Cause.** A search expands its wrappers on the coordinator, so white space was not recorded as version 5 syntax. An alias stores the unexpanded query.

**Fix.** The parser records the white space. `ParsedSearch.findVersion5Syntax` checks the query before and after each expansion, and an alias uses it. A search still checks only the expanded query.

**Cost.** Such an alias is refused until the finalization.

**Test.** `AliasWrapperTest`.
