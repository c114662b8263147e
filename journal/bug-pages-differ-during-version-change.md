# Nodes scored differently while a statistics version was distributed

**Found by.** The project's own records.

**Symptom.** While a new version travelled, successive pages from different nodes could repeat or skip a hit.

**Cause.** Each node used a version as soon as it arrived, and the builder sends up to 24 MB to four nodes at a time.

**Fix.** While an older version serves, the builder first stages the new one on all reachable nodes, and then announces it. Nodes now differ for one message delay. The cost is a second version in memory, and up to 15 s of delay for each node that does not answer.

That does not close the bug. Two pages on either side of the change still have different scores, even from one node. `from` and `search_after` carry nothing that names a version, so a node cannot know which one the previous page used. A scroll sorted by `_score` is not affected.

**Test.** `VersionSwitchTest`. Its `pagesWithNoWriteBetweenThemHaveTheSameStatistics` is expected to fail.
