# Reindexing lost writes in four ways

An independent test of [jobs](jobs.md) found these on real processes, before their release. Each was repeated, and passed without its trigger. The tests are in `JobsIT`.

## An outdated `if_seq_no` applied after the swap

**How it showed.** Two clients read a document at `_seq_no` 0, and one replaced it. After a live reindex the other's conditional write got 200, and overwrote the first.

**Cause.** The destination counts `_seq_no` from 0 again, and every index had primary term 1.

**Fix.** The swap gives the destination the source's term plus 1, in `IndexMetadata`. Coordinators show and check it, so no shard entry changes. The reason of a conflict
that a shard finds still names term 1. Starting each partition above the source's numbers was rejected: each generation has its own range, and the slot counts may differ.
A manual alias swap keeps this hazard.

**Test.** `conditionFromBeforeALiveReindexOverwritesNoLaterWrite`.

## The sweep deleted acknowledged writes

**How it showed.** An operator moved the alias to the destination without cancelling the task. A new document got 201, and then 404. So did one written to the destination by name.

**Cause.** Only the documentation forbade such writes. The task took the surplus documents for missed deletes.

**Fix.** Until the swap, coordinators refuse other writes to the destination, and the controller refuses its aliases. The registration advances its epoch, so a coordinator
with an older map cannot write either. The task then checks again that the destination is empty.

**Test.** `destinationOfALiveReindexAcceptsNoWriteThatTheTaskWouldDelete`, and `LiveReindexScenarioTest.writeToTheDestinationBeforeTheRegistrationIsNotDeleted`.

## A copy got a higher `_version` than its source

**How it showed.** A document of external version 5 had version 7 after the swap, so the pipeline's version 6 got 409 like a late event. The destination had been emptied
with `_delete_by_query`. A fault history with a tombstone retention of 6 s showed wrong versions in new destinations too.

**Cause.** A copy was an `external_gte` write, repeated without a condition after a conflict. That increments the destination's version, which is higher than the source's
if it has an older tombstone, or if the id was created again after its tombstone had expired.

**Fix.** `WriteCondition.CopiedVersion` always applies and sets the version. The repetition is gone.

**Test.** `liveReindexReplacesAHigherVersionOfTheDestination`.

## A remote task skipped documents, and counted them as created

**How it showed.** Two remote indices had one id, at versions 1 and 7. With `wait_for_completion=false` the destination kept version 1, and the task reported 2 created.

**Cause.** A page was one stage, and a shard answers the second write of an id in a stage from the receipt of the first.

**Fix.** The n-th occurrence of each id in a page goes into its n-th batch, and each batch is a stage.

**Test.** `remoteReindexWritesEachDocumentOfAnIdThatRepeatsInAPage`.

## Also: the command could stop all writes

If a template gave the source's alias to the destination, `kavra reindex --definition` failed and left the alias on both indices, so every write to it got 400.
The command now creates the index with `include_aliases=false`. Removing the alias afterwards would have refused the writes in between.
The test is `reindexCommandOmitsTheAliasesOfTemplates`.
