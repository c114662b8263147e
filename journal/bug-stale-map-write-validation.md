# A node with a stale map refused valid writes, and bypassed a strict mapping

**Found by.** An independent tester (a model).

**How it showed.** A node missed an acknowledged change for a second. It answered 403 after a block had been removed
and 400 for a field that had been added. It also mapped fields against a new `dynamic: strict` or template.

**Cause.** Only writes that passed validation met the shard's check of the schema epoch. A refusal came from the local
map alone, and `AddDynamicFields` carried no epoch.

**Fix.** A refusal is provisional until the node has confirmed its map with the metadata group, once for each request.
Other writes to the same id wait with it. `AddDynamicFields` carries the epoch of its inference. If the mapping has
since changed in a way that affects the inference, the controller adds nothing, and the coordinator infers again with
the new map.

**Not chosen.** Refusing every `AddDynamicFields` of an older epoch: a stream of new fields from one client could
starve another.

**Cost.** A request with an invalid document takes one more read barrier. Without a majority of the metadata group
such a document gets 503, whose reason includes the refusal, in place of 400 or 403.

**Elsewhere.** With the same link cut, 24 further requests followed the new definition. They include a narrowed alias, and raised and lowered limits of fields and nested objects.

**Test.** `WriteValidationScenarioTest`.
