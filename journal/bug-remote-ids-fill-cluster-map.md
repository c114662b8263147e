# Long remote ids filled the cluster map

**Found by.** The project's own records.

**Symptom.** Results with refused ids of 1.4 MB ended a node after 21 tasks.

**Cause.** A failure kept its id at any length.

**Fix.** `JobResult.Failure.create` truncates it at 600 characters, above any valid id.

**Cost.** None. Results that release 0.4.0 stored stay until they are evicted.

**Test.** `RemoteScrollTest.failureKeepsEveryValidIdAndTruncatesALongerOne`.
