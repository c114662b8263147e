# A custom component changed a built-in one

**Found by** an independent tester (a model).

**How it showed.** A new filter named `lowercase` changed the built-in normalizer of an existing keyword field. An analyzer named `standard` became the default.

**Cause.** Built-in components resolved their parts among the index's definitions, and `validateChange` did not compare a built-in normalizer.

**Fix.** New indices resolve built-in components without custom definitions. For all indices, `validateChange` compares the resolved chain of a normalizer.

**Cost.** None.

**Test.** `AnalysisDefinitionTest`.
