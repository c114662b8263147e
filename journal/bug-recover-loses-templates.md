# A recovery lost 30 s of templates and repositories

**Found by** the project's own records.

**Symptom.** A map that was recovered without any metadata log lacked a repository that had been registered up to 30 s earlier. The same held for templates.

**Cause.** A node stored its map at once only for changes of its groups and of indices.

**Fix.** It does so for templates and repositories too.

**Cost.** One write of the map on each node for each such change.

**Test.** `RecoveryOverlapScenarioTest.recoveredMapHasTheRepositoryOfTheLastSecond`.
