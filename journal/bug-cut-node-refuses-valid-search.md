# A cut-off node refused valid reads with a final 400

**Found by** an independent tester (a model).

**Symptom.** A sort by a new field, or a page within a raised window, got 400 from the one node that had missed the change.

**Cause.** `ReadDispatcher` checked a 400 or 403 with `refreshMap`, which returns the current map when nobody answers.

**Fix.** It confirms the map with a majority, as for a 404, and otherwise answers 503. A body that does not parse is refused before that.

**Cost.** Without a majority of the metadata group, an error that compilation finds, such as an invalid regular expression, gets 503.

**Test.** `StaleDefinitionScenarioTest.cutOffNodeDoesNotRefuseASearchByItsOwnMap`.
