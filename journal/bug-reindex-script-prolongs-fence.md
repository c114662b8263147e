# A `_reindex` script held another job's fence

**Found by.** An independent tester (a model).

**Symptom.** Writes through an alias waited 25 s and got 503, while a slow script ran on the node of a live reindex.

**Cause.** A whole batch of scripts ran in one task of the executor that has the timer of the fence.

**Fix.** Scripts and the validation of writes run on a second executor, scripts in slices of 50 ms.

**Cost.** One more thread. A slow script sends smaller requests.

**Test.** `ReindexScriptTest.scriptDoesNotRunOnTheJobExecutor`.
