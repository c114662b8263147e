# A delayed node refused features after the finalization

**Found by** an independent tester (a model).

**Symptom.** After the finalization had returned 200, one node answered a template with "needs feature version 4", and mapped a fraction as `float`.

**Cause.** `ControllerClient` checked the version in its own map, and `SchemaResolver` inferred fields under it.

**Fix.** Before `ControllerClient` refuses a request by itself, it confirms the map and builds the request again. A repository's registration and [a write's new fields](bug-refused-write-changes-old-mapping.md) confirm it too.

**Cost.** Without a majority of the metadata group, an invalid definition gets 503, as a valid one does.

**Test.** `StaleDefinitionScenarioTest.nodeThatMissedTheLastStepOfAFinalizationAcceptsNewFeatures`.
