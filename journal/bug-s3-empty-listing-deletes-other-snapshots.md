# An S3 listing without a result made a deletion erase other snapshots

**Found by** an independent tester (a model).

**Symptom.** While listings got status 200 with an empty body or a gateway's page, one deletion removed every blob. The other snapshots stayed `SUCCESS`.

**Cause.** The SDK reads such a response as an empty last page, so `BlobCollector` found no reference.

**Fix.** `S3ResponseInterceptor` requires the member that every real result has: `IsTruncated` in both kinds of listing, the upload id, or the entity tag of a part, a completion or a `HEAD`. Any other response is retried, and then fails the operation.

**Cost.** A service that omits `IsTruncated` cannot be used.

**Tests.** In `S3RepositoryTest`, which now runs by default: `responsesWithoutAResultCostNoSnapshot` starts the fault at each request of a deletion, and `completionWithoutAResultIsRepeated`.
