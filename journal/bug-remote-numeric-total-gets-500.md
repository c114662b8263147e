# A numeric remote `hits.total` got 500

**Found by.** An independent tester (a model).

**Symptom.** A reindex from a cluster that answers like Elasticsearch 6 copied nothing.

**Cause.** `RemotePage` read the total only as an object.

**Fix.** It reads both forms.

**Cost.** None.

**Test.** `RemoteScrollTest.totalMayBeANumber`.
