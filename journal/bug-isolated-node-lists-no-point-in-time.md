# An isolated node lists no point in time

**Found by** `StaleMapIT`, on real processes.

**Symptom.** `GET` and `DELETE /_search/point_in_time/_all` got 200 with an empty list, while other nodes held points in time.

**Cause.** A node that did not answer counted as one without any.

**Fix.** The listing confirms the map, and gets 503 unless each node that is reachable in it answers. The manual says that it omits what only unreachable nodes hold.

**Cost.** 503 without a metadata majority, and for the seconds until the map shows a failed node.

**Test.** `PointInTimeScenarioTest.listingFailsUnlessTheMapIsConfirmedAndEveryReachableNodeAnswers`.
