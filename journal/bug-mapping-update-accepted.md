# `PUT _mapping` accepted forbidden changes

**Found by.** An independent tester (a model).

**How it showed.** `"_source": {"enabled": true}` erased the stored `excludes`, which exposed hidden fields. `enabled:
true`, `include_in_parent: false` and `type: object` on an object that differed got 200 and had no effect.

**Cause.** `_source` was replaced as a whole, and a parsed mapping cannot tell a given default from an omitted
parameter.

**Fix.** `MappingUpdate` keeps the object parameters that the request gave, and refuses those that differ, as well as
other `_source` patterns. Only the controller runs it, so replay is unaffected.

**Cost.** The `_source` filter of an existing index can no longer change, as in OpenSearch.

**Elsewhere.** A changed `include_in_root` gets 400. An omitted parameter keeps its value, where OpenSearch refuses the request.

**Test.** `IndexDefinitionScenarioTest.mappingUpdateCannotChangeSourceOrObjectParameters`.
