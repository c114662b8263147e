# A cold node refused searches that it could have served

**Found by.** The project's own records, and an independent tester (a model).

**Symptom.** A node with 2 cores refused 336 of its first 800 searches, at 200 a second.

**Cause.** While the search code was interpreted and compiled, the queue stayed long for over a second, which counts as overload.

**Fix.** `ColdStartAllowance` tolerates that queue once, within bounds on its length, its duration and the tasks served. The cost is latency in place of errors: none of the 800 failed, and their p99 was 1.8 s. Synthetic searches at startup would lower that, but lengthen every start.

The event loop has a shedder of its own, which still refused 1,097 searches at 407 a second after a restart. It now uses the same allowance.

**Tests.** `ColdStartAllowanceTest` and `RequestAdmissionTest.slowEventLoopOfAColdProcessAdmitsSearches`.

## Still open

A restarted node of 2 cores got 100 keyword searches and 1,200 histograms a second for 12 s. On lightly shared cores it deferred all 14,400 histograms and refused no keyword search, in two runs.
In two runs on cores that builds saturated, it finished only 1,334 and 569 tasks, and refused 2,180 of the 2,400 keyword searches. The causes are inferred from the error messages:

| Refused by | Count | Cause |
|---|---|---|
| The event loop | 1,359 | It could not read 1,300 requests a second, and refuses them before their shape is known. That needs more speed. |
| The queue of new tasks | 155 | It held more than the workers could serve. That needs more speed, like `ShapeMixTest.coldProcessAcceptsSearchesThatLaterNeedHalfOfTheCpu`, which has no costly search. |
| A deferred queue | 666 | The cold 15 s had ended while keyword searches still took over 1.5 ms, so they shared the queue of the flood. |

The flood causes the last kind. `ShapeMixTest.lightSearchesThatStayUncompiledAreNotRefusedBesideAFlood` shows it in simulated time, and is expected to fail. Two changes were considered, and neither was built:

- Ending the cold period only by its task count. Demoted tasks are not counted, so a flood with a low cost estimate might never be deferred on a node with little traffic.
- Deferring searches with a low cost estimate to a separate queue. That changes the time shares of such floods on warm nodes too.
