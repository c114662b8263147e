# Reading many logs at start exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** A node with 40 indices and 512 MB stopped cleanly, and then exited at most starts.

**Cause.** All replicas open at once, and each held a whole log file and its decoded entries.

**Fix.** Recovery reads one record at a time, and a semaphore limits the concurrent scans. The same mistake was in two
more places. `LogMemory` now bounds the entry caches of all logs, and `ApplyBudget` the entries that all replicas apply
at once.

**Cost.** A heap under 1 GB scans one log file at a time. A node with many active logs reads more entries from the disk.

**Test.** `LogMemoryTest`, `ApplyBudgetTest`. The directory that release 0.2.0 left in this state started with the same
heap and all 80,000 documents.
