# The end of a restore turned a bulk item's 503 into a 409

**Found by** the generated test of retries, once it had restores, and by an independent tester (a model) for a swap.

**Symptom.** An item through an alias got 503, because its index was being restored. The restore ended during the request, and a later item wrote the same id under the index's name. The first item then got 409, which no client resends, so the later one applied without it. Likewise, after a 429 and a swap of two aliases, a later update under the other alias got a final 404.

**Cause.** `RefusedWrites` resolved a refused name only at the refusal, when the alias denoted no index or another one.

**Fix.** It resolves the refused names again for each new map, so the later item gets the same status. No format changes.

**Test.** `BulkRetryScenarioTest.resentItemsEndWithTheLastStateOfEachId`, with `RESTORE` and `ALIAS_SWAP`.
