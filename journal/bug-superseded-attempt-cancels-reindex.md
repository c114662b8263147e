# A superseded attempt cancelled a live reindex

**How it showed.** In the simulation, another node took over a live reindex during its cutover. The task was then cancelled because "the copies differ", although they were equal.

**Cause.** The takeover lifts the fence. The old attempt, whose map lacked the takeover, counted the source on two replicas, with a client's delete between the counts. A cancellation names no attempt, so the controller accepted it.

**Fix.** An attempt confirms on the latest map that it is still current, after its reads and before it cancels the task.

**Test.** `LiveReindexScenarioTest.supersededAttemptDoesNotCancelTheTask`.
