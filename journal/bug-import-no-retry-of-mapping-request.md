# The importer ended at the first 503

**Found by** an independent tester (a model).

**How it showed.** An import that started during a 15 s outage ended after 5 s.

**Cause.** Only bulk requests were retried.

**Fix.** Every request goes through `Retries`, which ends after 90 s.

**Cost.** None.

**Test.** `ImportFailureTest.retriesTheMappingRequest`.
