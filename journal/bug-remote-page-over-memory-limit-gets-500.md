# A remote page over the memory limit got 500

**Found by.** An independent tester (a model).

**Symptom.** A page of 20 MB on a heap of 384 MB got 500 instead of 413.

**Cause.** Every failure of a request was wrapped as an internal error, including the node's own 413 and 429.

**Fix.** Those keep their status. A later page cannot be requested again, so it waits for memory until `socket_timeout`. A page's memory is released before the throttle's pause.

**Cost.** None.

**Test.** `RemoteScrollTest`: `pageOverTheMemoryLimitGets413` and `laterPageWaitsForMemory`.
