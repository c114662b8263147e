# Floods of several shapes, or of one template, got light searches refused

**Found by.** A model's simulation of generated mixes, and its runs on a node. The case of one template is from the project's own records.

**Symptom.** Light searches got 429 in 45 of 60 simulated mixes. On a node of 2 cores, 800 histograms a second in 5 or 20 shapes got about 29,000 of 40,000 keyword searches refused.
Frequent words in one template got 1,492 of its 2,000 searches for rare words refused.

| Cause | Fix |
|---|---|
| Only a shape that alone took a quarter of the time was deferred. | If all long tasks together do, and tasks queue, `CostlyShapes` defers each shape that is mostly long. |
| A light shape could share one of 509 slots with a flood. | Shapes are map keys. |
| A shape ignored values. | It includes a class of the estimated cost. |
| A slice counted only with 1.5 ms of CPU time in its 2 ms, which a preempted worker never reaches. A profile of a node's first flood showed it, after we had blamed deoptimization. | A task is long by the sum of its slices, and is charged their elapsed time. |
| The queue at the start of a flood counted as a surge. | During a flood, the queue of the other shapes is tolerated for 2 s. |
| The first second of a flood was queued whole, and took up to 9 s to serve. | Deferred searches that have waited 1 s get 429 once that queue is shed. |

**Failed attempt.** Refusing all deferred searches while the others queued helped in the simulation. On a node it showed no gain, and refused light searches that had been deferred by mistake.

**Cost.** While tasks queue, each first slice reads its CPU time. An overload of light searches that begins during a flood is shed a second later. Searches of equal shape and estimate remain indistinguishable.
[the docs](performance-runs.md#batch-writes-and-overload) has the figures. A process's first flood needed [further fixes](bug-first-flood-sheds-light-searches.md).

**Tests.** `ShapeMixTest` and `SearchPhasesTest.costlyValuesOfATemplateHaveTheirOwnShape`.
