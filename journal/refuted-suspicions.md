# Suspected bugs that did not appear

| Suspicion | Check | Result |
|---|---|---|
| With `ratis`, a joiner can vote because the `VOTE` handler has no admission check | `RatisRecoveryTest.joinerThatHasNotCaughtUpRefusesToVote` | `RatisLogFactory.registerRpc` checks every request before its handler, since [an earlier fix](bug-ratis-readded-joiner-votes.md). |
| An extension of a node's result changes the order of hits whose documents were fetched | Read `PartialResult` and `ResultPhases` | Both results are prefixes of one total order over the same snapshots. |
| A first token with a position increment of 0 makes `ElementTerms` read past its column | `_analyze` of 12,594 random chains of stacking and removing filters | No chain produced such a token. |
| A lack of file descriptors loses writes or leaves replicas closed | Three nodes under load. The limit fell to the number of open files for 20 s: on one node, on another, then on all. | Requests got 500 or 503 only while all three were affected. Health became green each time, and all 82,729 acknowledged documents were found, also after SIGKILL. One run. |
| Shared field data accumulates over the batches of a long `_delete_by_query` | Read `ActiveRead` | Each read has an account of its own, which ends with it. |
| Under `false_allow_templates`, a bulk update wrongly leaves a stored value unindexed in a field that an earlier item with another id adds | Compared a bulk of four updates with separate requests, on one node | They differ: the update applies before the field exists. Only items with one id are ordered, and an item waits for a field only if its own body has a value there. |
| Missing values sort differently from OpenSearch's across an integer and a `double` index | `integer` and `long` beside `double`, `float` and `long`, in both directions, on both systems | The order and the sort values were equal in all 12 searches. |
| `SchemaResolver.rejectExtension` fails the write of another group wrongly | `BulkFieldOrderScenarioTest.rejectedFieldFailsOnlyTheItemsThatHaveItUnderEitherName` | The controller rejects a field only under the current epoch, which refuses that write in its own group too. A late rejection now also spares a write that has since been validated; no test forces that order. |
| `PUT _mapping` of `long` should make an inferred field explicit | `WideningIT.repeatedMappingLeavesAFieldInferredUnlessItDisablesCoercion` | It stays inferred, on purpose. Tools send back the mapping that they have read, and the field would then drop fractions. `"coerce": false` keeps the type. |
| A move marks a widened field as omitted for a large integer that was stored before the field was mapped | `WidenedColumnTest.movedUpdateBesideAnUnindexedUnsafeIntegerStopsNoSearch`, and four kinds of update on a node | An update in place stays in place on the target, and any other gets 400 on the source. A move that replays an export with a later mapping was not tried. |
