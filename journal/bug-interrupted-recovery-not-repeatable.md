# An interrupted recovery could not be repeated

**Found by** an independent tester (a model).

**How it showed.** Every copy of a shard had a damaged import, and the node that ran `kavra recover` was killed. A second run found nothing to
recover, and searches got 503. With one copy, health was green.

**Cause.** The plan listed only groups without a majority. It therefore omitted a suspended shard whose voters all answer. By reading, it also
omitted the repair of the map after the metadata group's recovery, and the checks after an abandoned shard is reopened.

**Fix.** The map has a mark from the first step of a recovery to the last (`StartRecovery`, `FinishRecovery`), and a marked map always has a plan
and yellow health.
The plan also lists a shard whose leader is suspended, or whose log has a forced change of voters that the map lacks.

The long test found one more case. After a restart of every node, the survivor's peers elected a leader in a higher term, and the second run chose
that one and hung. [Those peers now stay closed](bug-repeated-recovery-prefers-stale-survivor.md).

**Cost.** Two new kinds of map change in format 3, and one more change of the map for each recovery.

**Test.** `RecoveryScenarioTest.interruptedRecoveryOfDamagedImportsCanBeRepeated`. `InterruptedRecoveryTest` interrupts each `RecoveryCase` at every
fourth message, and in its long test at every message.
