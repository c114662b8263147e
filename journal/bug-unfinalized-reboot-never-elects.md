# Before the finalization, rebooted voters elected no leader

**Found by** an independent tester (a model). Release 0.4.0 does not have the bug.

**Symptom.** Three nodes lost power with 14 shards whose logs held 218 MB each. After 150 s, 11 of them still had no leader.

**Cause.** Below feature version 5, an unproven voter [asks for its peers' log positions](bug-fixes-wait-for-finalization.md) with a message of the recovery, whose receiver reads every unapplied entry.
The request timed out after 2 s and was repeated, while the receiver kept the earlier ones queued. So no answer ever came in time.

**Fix.** `RecoveryPositionRequests` keeps a request for 10 minutes, gives a late answer to the next call, and repeats the request only after 10, 20, 40 s and so on. No message changed, so it also helps beside nodes of 0.4.0.

The tester's case then had a leader for every shard after 42 s, on three busy cores.

**Cost.** The logs are still read for each peer. A request that is lost without a failure of its connection is repeated only after 10 s, or after as long as the voter has been silent.

**Test.** `SlowLogPositionScenarioTest` had four cases that failed before the fix. Release 0.6.0 deleted it with the code that it covered.
