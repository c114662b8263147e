# The reads of a killed coordinator exhausted another node's heap

**Found by.** An independent tester (a model).

**Symptom.** A node was killed during faceted searches. About a minute and 10 million price updates later, a survivor ran out of memory.

**Cause.** A search with aggregations pins its snapshots for 2 minutes, and the undo log keeps every value that is overwritten after the oldest open snapshot.

**Fix.** Twice a second, `ReadServer` closes the reads that take the node's undo logs over an eighth of the heap. That covers paused coordinators, lost releases and slow searches too, and a scan for statistics now stops when its read closes. No lease outlasts its deadline. The cost is a repeated sub-request, or a 503 if that keeps happening. Snapshots that checkpoints and exports hold are not reads, and are not covered.

**Test.** `ReadResourcesTest`, `SearchMemoryTest.snapshotReportsTheOverwrittenValuesThatItHolds`.
