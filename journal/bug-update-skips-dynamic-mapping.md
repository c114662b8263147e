# After `dynamic` became true, an update left the stored fields unmapped

**Found by.** An independent tester (a model).

**How it showed.** A document was stored under `dynamic: false`. After a change to `true` and an update of its title,
a search of its other field still missed it. OpenSearch finds it.

**Cause.** Coordinators infer fields from the patch, and only the shard sees the merged document.

**Fix.** In an entry of version 3, such an update changes nothing and returns `MappingRequired` with the inferred
fields. The entry's later writes to that id are deferred. The coordinator adds the
fields and sends the update again. `UnindexedFieldState` stores a hash of the dynamic modes and templates, so that an in-place
update reads the source after they change.

**Cost.** Such an update needs the controller, and gets 400 if the fields pass the limit. After a change of modes or
templates, the first numeric update of each document reads its source.

**Test.** `WriteSemanticsTest.updateAsksForTheStoredFieldsThatBecameDynamic` and `DynamicUpdateIT`.
