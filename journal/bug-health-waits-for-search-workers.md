# Health with many index names depended on the search workers

**Found by.** The project's own records, from reading the code.

**Symptom.** A request with over five names in its path, or over 1 KB, runs on the search workers. Health then waited behind their queue, and got 429 if that was full.

**Fix.** The long steps of monitoring requests run on one thread of their own.

**Cost.** That thread, once it is needed. Such requests wait for each other.

**Test.** `EventLoopWorkTest.monitoringWithManyNamesDoesNotDependOnTheWorkers`.
