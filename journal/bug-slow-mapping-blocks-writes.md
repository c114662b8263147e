# One write under a costly mapping blocked all writes of a node

**Found by.** The project's own records.

**Symptom.** A document with 100 new fields under 100 long regex templates took 7 s. Writes to another index waited as long. Searches did not.

**Cause.** New fields are inferred, and their writes validated again, on the one executor that routes all writes. The first validation took the thread that parses large bodies.

**Fix.** Requests whose mapping `ParsingCost` finds slow have a router and an executor of their own, and the small ones also their own parsing threads.

**Cost.** One more thread, and a second session with the shards that get such requests. They still wait for each other. One over 32 KB is first validated on the threads that parse all large bodies.

**Test.** `SlowMappingScenarioTest`.
