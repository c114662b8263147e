# The controller built analyzers on its control executor

**Found by.** The project's own records.

**How it showed.** Read in the code. A [long synonym list](bug-schema-change-rebuilds-synonyms.md) takes seconds to build, and polls, health
requests and other changes share that executor.

**Cause.** `SchemaChangePlanner` validates a definition by building its analyzers.

**Fix.** `AnalyzerPreloader` first builds them on the file executor, one request at a time, and the planner finds them cached. A failed
build is not cached, so the planner repeats that of an invalid definition up to its error.

**Cost.** Two changes of thread for a change of an index with custom analysis.

**Test.** `IndexDefinitionScenarioTest.controllerBuildsNewAnalyzersOnTheBlockingExecutor`.
