# A script got a final 400 from a mapping that was not published

**Found by.** An independent tester (a model).

**How it showed.** While a change to `strict` was stalled, a script that added a field got 400, although `GET _mapping` still allowed it. An `index` request got 503.

**Cause.** A write may use the pending epoch if both definitions accept it, but only a shard knows the result of an update.

**Fix.** Such a refusal waits for the publication, if the change alters existing definitions or adds a field for values that the published mapping stores without indexing. The first fix missed the second case, in which an update of another field got 400 for a stored value. The update is then sent again, so an id with a later write does not use the pending epoch.

**Cost.** During such a stall, the writes of an id get 503 if one request has an update of its source and then another write.

**Test.** `SchemaStallScenarioTest.updateThatOnlyThePendingMappingRefusesWaitsForIt` and `updateOfADocumentThatAPendingFieldRefusesWaitsForIt`.
