# Two rolled-back or empty disks of five lost acknowledged writes

**Found by** an independent tester (a model).

**Symptom.** D and E were down while A, B and C acknowledged writes. A returned on an older disk, B on an older or an empty one, and both before C. They elected a leader without the writes.

**Cause.** [`VoterSurvey`](bug-last-second-rollback-loses-writes.md) counted every answer as that of a member which still has what it acknowledged. A heard B, D and E, and so no intact member of its majority.

**Fix.** An answer says whether its log is proven current. An unproven or lost log counts only once all other voters have answered. That is the weakest safe rule if any minority of the disks can fail:
one silent voter and the unproven ones could otherwise be a majority with one intact disk. Nothing changes with three voters.

**Cost.** With five or seven voters, a shard stops if one is down and the down and the rebooted ones are a majority, as after a power loss from which one node does not return. `kavra recover` continues it. Version 5 has one more field in an answer.

**Test.** `DiskMinorityScenarioTest`: every minority of rolled-back and empty disks among three, five and seven voters.
