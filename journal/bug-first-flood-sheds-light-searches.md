# A first flood, or a restart, got light searches refused

**Found by.** The project's own records. A model's generated floods on a node showed the last four causes.

**Symptom.** Keyword searches took half of a node of 2 cores. In the process's first flood, of 800 histograms a second, 9,138 of 31,681 got 429, over 6 s.
A later flood of 1,600 `cardinality` aggregations a second got 9,303 refused. A restarted node refused 1,275 searches of the main job at 400 a second.

| Cause | Evidence | Fix |
|---|---|---|
| New kinds of search make the JIT compiler discard code that all searches share. The queue then lasted over the 1 or 2 s after which it is shed, and so did that of a restarted node. | The compilers took 0.5 to 0.8 cores for 6 s. | Compilation time extends that interval, for the workers and the event loops. |
| The watchdog visited every read each 2 ms, at a priority above the workers'. | With 5,000 queued reads, its thread took 0.35 cores. | A tick lasts at least 8 µs for each read. |
| A deferred flood gets less time than its detector tolerates, so the flood seemed to end. | From the code | A long deferred queue also counts as a flood. |
| Clients with a connection limit slow down behind a queue, and their catching up counted as a surge. | A trace of a restart | Only the first second of a queue can be a surge, and none in a cold process. |
| Searches under 1.5 ms were never a flood. | The `cardinality` flood was not deferred once its code was compiled. | `SurgingShapes`: shapes over 0.5 ms whose relative frequency has doubled get a queue and a shedder of their own. |
| Three slow slices made a light shape a flood. | 52 keyword searches got the deferred queue's 429. | The shape must also be mostly long, or its flood sustained. A deferred shape is sampled every 50 ms. |
| In a cold process every shape is long. A deferred one then ran too seldom to be compiled. | 1,502 of 3,618 refused beside a flood | A cold process defers only searches with a high cost estimate. |

**Failed attempts.** A cold process first counted a task as long only from 12 ms. No task of a flood reached that, because thousands took turns, and nearly all light searches were refused.
Sampling alone did not free a light shape either. The first version had three more faults. It computed the shape of every queued task, and answered about 15% fewer searches under overload.
It queued a surge to 1.5 times the peak, at a p99 of 836 ms. And it refused light searches in the first second of a flood of 40 shapes, when the estimate of the wait was too high and no task had ended yet.
The second version still shed a queue of 13,000 with a wait of 2.5 s. We infer that a collection had raised the estimate over 6 s, which the measured wait must now confirm.

**Cost.** Latency replaces errors: while the compiler works, a search may wait for 6 s in each of its phases. That includes a real overload that builds up too slowly to be a surge.
One task in 17 has its shape computed. With over 500 reads in flight, a coordinator hedges later. [the docs](performance-runs.md#batch-writes-and-overload) has the figures, and the rates that a cold node still cannot queue.

**Tests.** `ShapeMixTest`, `LoadShedderTest.compilationExtendsTheIntervalWithinLimits`, `RequestAdmissionTest.slowEventLoopIsNotOverloadedWhileTheCompilerIsBusy` and `FanOutTest.watchdogVisitsManyReadsLessOften`.
