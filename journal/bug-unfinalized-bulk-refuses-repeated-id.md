# Before the finalization, a bulk that repeats one id is slow

**Found by** an independent tester (a model).

**Symptom.** In an unfinalized cluster, 10,000 updates of one id in one bulk took 22 s, and 16 to 70% got 429. Release 0.4.0 took 0.6 s, and a finalized cluster 0.7 s.

**Cause.** It is the cost of [keeping an id's order after a 429](bug-bulk-429-reorders-items-of-one-id.md). A shard of version 4 can refuse one write and apply the next, so the coordinator sends one write of each id in a log round.

**Not changed.** Sending more would lose acknowledged writes again. The refused items can be retried, and the finalization ends it. The changelog says so.
