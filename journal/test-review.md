# Review of the tests that release 0.4.0 changed

A model that wrote none of the code read the removed and replaced lines of the test files that were changed, renamed or deleted between 740e0825 and 3cc6b615, over 185 in all.
Those not named here are as strict as before: they follow a signature or a name, add cases, or lose an expected-failure marker.
No fault or simulation test lost a seed, a fault or a checker, or got a longer limit.

## Weaker, and restored

| Deleted test | Rule that had no test | Now in |
|---|---|---|
| `DemotionPolicyTest` | A task is demoted at 50 ms of CPU time, and not before. | `ShapeMixTest` |
| `ColdStartAllowanceTest` | A cold scheduler sheds nothing while a queue lasts 1.5 s. | `CoreSchedulerTest` |
| The same, and two cases of `LoadShedderTest` | The warm-up ends after 8,192 tasks, and compilation extends it within a limit. | `ColdCodeDetectorTest` |

Each fails with a limit of 60 ms, or with the warm-up disabled. A literal copy of the second did not, because blocked tasks give the new queues no service time, so its tasks now use CPU time.
Two earlier findings had already been restored: `slowEventLoopOfAColdProcessAdmitsSearches`, and the assertion that ordinary traffic is never deferred.

## Weaker, because the behaviour changed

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

## As strict, or stricter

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
