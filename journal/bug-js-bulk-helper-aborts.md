# The JavaScript client's bulk function aborted on an idle cluster

**Found by** an independent tester (a model).

**How it showed.** With default options, `helpers.bulk` ended with a 429 when indexing and a 413 when deleting.

**Cause.** Its five concurrent requests of 5 MB exceed the limit of pending writes, and it does not retry a request that is refused as a whole. 5 MB of deletes exceeded 100,000 actions.

**Fix.** Up to eight requests wait for admission, for half of their timeout. A bulk request may have 200,000 actions.

**Rejected.** Letting only requests of over 1 MB wait: the last request of a load is smaller, and was refused.

**Cost.** A waiting request keeps its memory reservation, and is parsed before it may be refused.

**Test.** `WriteCoordinatorScenarioTest.fewRequestsWaitForAdmission`.
