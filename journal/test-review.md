# Reviews of changed tests

## Release 0.6.0, changes after 3607fa6d

A model that wrote none of the changes read the removed and replaced lines of the fault, simulation and cluster tests. No test lost a seed or got a longer timeout, and no change hides a lost write.

### Still weaker

| Test | Change | Finding |
|---|---|---|
| `PlacementStepChecker` | Does not count a source's voter that is cut off and declared lost. | The controller cannot count that voter either. Without the exemption seed 14 of `TightClusterTest` still fails: partitions move from three zones, one of them on such a voter, to two. |
| `TightClusterTest.moveKeepsTheZonesOfASourceThatIsRepairedMeanwhile` | No longer an expected failure | **It does not test the fix.** It passes with the abort and the 3 s delay of the fence both disabled, and none of 51 seeds then failed the zone check. `MoveSchedulerTest` covers only the selection of the moves. The abort and the delay need a scenario test. |
| `WideClusterTest`, 60 coordinators with tasks of 12 ms | Requires 90% of the capacity, up from 60%, but a p99 of 100 ms only with tasks of 4 ms. | The p99 [rose from 83 to 200 ms](credit.md). The case with costly searches had been removed, and has 261 ms. It is restored with a limit of 275 ms. |
| `FaultToleranceIT.keepsEveryPromiseWithVectors` | Half of the plain searches are hybrid. | Their documents are checked, but not their scores. The other half keeps the `knn` score check. |
| `DiskLimitChecker` | Also checks exports, but stops checking a node once an export may take its reserve. | Later copies to that node are unchecked. |
| `SearchCacheTest` | A value of 8.9 MB is cached within a limit of 12 MB, and one of 9.1 MB is not. | The boundary at a limit of 9 MB is no longer checked. |

One of those 51 seeds, 26, passed a node's column limit while the fix was disabled: 420 of 374 bytes, without a fault. It passes with the fix. The cause was not investigated.

### As strict, or stricter

| Test | Finding |
|---|---|
| `RecoveryFixture.loseOpeningFromMap` | A race of the fixture. Without the new wait, all 40 writes get 503 `index [listings] is being restored`, so none was acknowledged. The fixture had read another node's map, and had not waited for the restore's response. |
| `FaultInjector` | The two messages of the aggregators are not duplicated, like the two other write messages. All four rely on at-most-once delivery. |
| `ProxiedCluster`, `RandomRun` | Every second node, and every third seed, forwards searches. The others keep the direct path. |
| `FailoverScenarioTest` | A write waits at most 950 ms, down from 1,200. |
| `DeliberateBug` | The same bug, after a method was renamed |
| `RepeatedSearchTest` | Exempts only two new query types, which match every document. |
| `OverloadLimitsTest` | Unchanged |
| Searches during a cutover | Only the docs said that a search never waits. `BatchedMoveScenarioTest` now asserts the wait, and its test of a lasting fence is unchanged. |

## Release 0.6.0

A model that wrote none of the changes read the removed and replaced lines of the Java tests since cc21adfb. No fault or simulation test lost a seed or a checker, or got a longer timeout.
`StaleDefinitionScenarioTest` began to fail through a change of timing. It stayed as it was, and [the controller was fixed](bug-refused-write-changes-old-mapping.md).

### Weaker, and restored

None needed a change to the product.

| Test | Had become | Now |
|---|---|---|
| `TargetWithoutFilesRecoveryTest.shardsThatLackEachOthersFilesSupplyThem` | Its cases with four moves ran only at feature version 5. | A second test loses both shards at version 6, after shared commands in each direction. |
| `EngineLifecycleTest.damageToAnyCheckpointFileIsDetected` | An engine opens with a damaged forward index, and only a flag was checked. | The next checkpoint must lack the file, and a document must be readable. |
| `ScarceDiskMergeTest.searchedSegmentsMergeWithoutRoomForACopyOfTheirSources` | A third of the shard's size was free, up from a fifth. | A quarter. It fails with a fifth, which [merges now keep](bug-segment-too-large-to-rewrite.md) for dead documents. |
| `WideClusterTest`, ten times the capacity | 85% answered, down from 95% after a failure | 90%. It answers 94.5%, and the goal is 70%. |
| The same, with many coordinators | 60% answered and 10% wasted, against goals of 90% and 2% | 2% wasted, and a p99 of 100 ms. It answers 66 to 70%, so the 90% is an expected failure and a known issue. |
| The same, with two nodes at half speed | 75% of the capacity, against a goal of 80% | 80% |

### Weaker, because the behaviour changed

| Test | Before | Now |
|---|---|---|
| `ExactStatisticsTest`, `FrameTest` | A shard refuses a search at a queue of 21 or 36 ms, or whenever it sheds load. | One with credit only above 250 ms |
| `SearchThrottleTest` | Up to 50 times the capacity, on a model of one queue | Deleted with the throttle. `WideClusterTest` offers up to 10 times. |
| `FanOutTest` | A wide read survives three overloaded replicas until a budget is spent. | Without credit it gets 429 at once. `FrameTest` covers searches with credit. |
| `OptionalIndexTaskTest` | Co-occurrence files reach a sixth of their full size on a small disk. | A seventh since the forward index became a file; they miss a sixth by 1%. |
| `MergeBudgetTest` | A merge leaves 4 GiB. | 1 GiB |
| `SearchCacheTest` | A value of 6.1 MB is not cached within a limit of 9 MB. | One of 7.6 MB |
| `RemoteScrollTest` | A job starts although its mapping request got no response. | The job fails. |

### As strict, or stricter

| Test | Change |
|---|---|
| `RecoveryScenarioTest.interruptedRecoveryOfDamagedImportsCanBeRepeated` | Waits for a leader before it selects a node. The fault and the assertions are the same. |
| `SoleVoterRollbackScenarioTest` | The operator deletes the directory that the error now names, in place of one file. |
| `JobLifetimeScenarioTest.cancelledTaskEndsOnlyAfterItsLostAttemptIsFenced` | Places the leaders so that a fence crosses the network, and asserts that one is held. |
| `ClusteredSegmentTest`, `SearchFeaturesTest` | The same assertions, after the end of the load or the fourth search |
| `PlacementTest`, `LayoutPolicyTest` | Other exact values: 52 shards on 160 nodes, not 53 |
| `FaultToleranceIT` | One more round, with vectors. The others gain fields and filters. |
| `DamagedPostingsTest.flatSearchFailsOrIsRight` | Damages the forward index, which flat searches now read in place of the postings. |
| `ImportDamagedFileTest` | Three expected failures pass, and check the message. |

## Release 0.4.0

A model that wrote none of the code read the removed and replaced lines of the test files that were changed, renamed or deleted between 740e0825 and 3cc6b615, over 185 in all.
Those not named here are as strict as before: they follow a signature or a name, add cases, or lose an expected-failure marker.
No fault or simulation test lost a seed, a fault or a checker, or got a longer limit.

### Weaker, and restored

| Deleted test | Rule that had no test | Now in |
|---|---|---|
| `DemotionPolicyTest` | A task is demoted at 50 ms of CPU time, and not before. | `ShapeMixTest` |
| `ColdStartAllowanceTest` | A cold scheduler sheds nothing while a queue lasts 1.5 s. | `CoreSchedulerTest` |
| The same, and two cases of `LoadShedderTest` | The warm-up ends after 8,192 tasks, and compilation extends it within a limit. | `ColdCodeDetectorTest` |

Each fails with a limit of 60 ms, or with the warm-up disabled. A literal copy of the second did not, because blocked tasks give the new queues no service time, so its tasks now use CPU time.
Two earlier findings had already been restored: `slowEventLoopOfAColdProcessAdmitsSearches`, and the assertion that ordinary traffic is never deferred.

### Weaker, because the behaviour changed

These were not restored.

| Test | Before | Now |
|---|---|---|
| `CoreSchedulerTest.answersBusyWhenAQueueIsFull` | A refusal within 20,000 tasks | Within 40,000; a cost level holds 32,768. |
| `LoadShedderTest` | Compilation does not extend the tolerance of a surge. | A warm-up tolerates one until a second of work is queued. |
| `ExpensiveQueueTest` | An overdue task is evicted. | Only if it would miss its deadline |
| `BulkFieldOrderScenarioTest` | At most 17 mapping changes for a bulk | 429 after half of the timeout; valid items no longer get 400. |
| `VersionSwitchTest` | New statistics apply after their transfer. | After the next write |
| `FeatureTimingIT` | Asserted that no feature is slower than in OpenSearch | A benchmark |
| `RandomRequestsIT` | A new fraction is a `float`, as in OpenSearch. | A `double` |

Three expected failures were rewritten, and would not pass in their original form:

| Test | Demanded | Now |
|---|---|---|
| `ImportDamagedFileTest` | A damaged file that is a valid table is refused. | Deleted; [a stated limit](bug-import-silent-misreads.md) |
| `MappingTest` | A `long` that 0.1.0 inferred refuses a fraction. | Only once `coerce` is `false` |
| `ReplayLimitTest` | Replicas that diverged under 0.2.0 converge. | The finalization detects them, and `ComparisonScenarioTest` covers the repair. |

### As strict, or stricter

| Test | Change |
|---|---|
| `WaveScenarioTest`, `SearchPhasesTest`, `PlacementTest` | Other exact values: one round trip fewer, one shard in the first wave, other shard counts |
| `SharedHeapTest`, `SearchReplicaPlacementTest`, `RepositoryTest` | Cases moved to `HeapAccountsTest`, `LayoutPolicyTest` (under the new policy) and `FileRepositoryTest`. |
| `LargeDefinitionScenarioTest`, `AnalysisDefinitionTest` | Smaller input, which still expands beyond the heap |
| `RecoveryScenarioTest` | Recovers through a node that is not the source's leader, so that the command can be held |
| `ClusterProbe` | Expects fewer than three metadata voters only with fewer than three nodes |
| `ShapeMixTest` | Bounds all queued tasks, where it bounded the deferred ones |
| `QueryDeletionTest` | The same assertions, on a job that is not a task |
| `Ratis*Test`, one case of `CopyCountScenarioTest`, `ShapeClassifierTest`, `PostingKeysTest` | Deleted with their code. `RatisDirectoryTest` covers damaged logs during the conversion. |
