# A paused node ran a batch of an ended task again

**Found by.** An independent tester (a model).

**Symptom.** A node returned from a pause after another had completed its task and 256 further tasks had run. It deleted newer documents, applied a script twice, or overwrote writes made after the swap of a live reindex.

**Cause.** The map keeps 100 results and a shard 256 jobs. An attempt took a job that its map lacked for current, and answered the shard's refusal by opening the shard again. A repeated registration likewise started an evicted job anew. A resumed task could also end without fencing its predecessor, if it was cancelled or remote.

**Fix.** A registered job that the map lacks has ended. `JobWriter.openShards` confirms the map before and after `OpenJob`. An attempt with a write of unknown outcome ends instead of opening a shard again. All repetitions of a registration share one request id, which the controller applies once. Every resumed task fences the shards before it can end.

**Not taken.** Larger limits only move the threshold, and the shard's limit is an effect of the log.

**Cost.** One more confirmation of the map for each opening. The cancellation of a resumed task waits for unavailable shards, for up to 10 minutes. No format changes.

**Test.** `JobLifetimeScenarioTest`: `pausedOwnerWritesNothingAfterItsTaskIsEvicted`, `repeatedRegistrationDoesNotStartAnEvictedTaskAgain` and `cancelledTaskEndsOnlyAfterItsLostAttemptIsFenced`. `JobSimulationTest` finds the bug when the first rule is edited out.
