# A cold node refused searches that it could have served

**Found by.** The project's own records, and an independent tester (a model).

**Symptom.** A node with 2 cores refused 336 of its first 800 searches, at 200 a second.

**Cause.** While the search code was interpreted and compiled, the queue stayed long for over a second, which counts as overload.

**Fix.** `ColdStartAllowance` tolerates that queue once, within bounds on its length, its duration and the tasks served. The cost is latency in place of errors: none of the 800 failed, and their p99 was 1.8 s. Synthetic searches at startup would lower that, but lengthen every start.

The event loop has a shedder of its own, which still refused 1,097 searches at 407 a second after a restart. It now uses the same allowance.

**Tests.** `ColdStartAllowanceTest` and `RequestAdmissionTest.slowEventLoopOfAColdProcessAdmitsSearches`.
