# The built-in `edge_ngram` filter made longer tokens than in OpenSearch

**Found by** a developer (a model).

**How it showed.** The filter named `edge_ngram` gave `s` and `so` for `sofa`. OpenSearch gives `s`.

**Cause.** The name shared the defaults of the type, whose `max_gram` is 2.

**Fix.** In an analyzer, the name means a `max_gram` of 1 in indices created with format 3. Older indices keep their terms.

**Cost.** A new index that needs the old tokens must define a filter of that type.

**Test.** `AnalysisDefinitionTest.builtInEdgeGramFilterHasOneCharacterOnlyInANewIndex`.
