# One lost connection ended an import

**Found by** an independent tester (a model).

**Symptom.** The import stopped with status 1 after 7,000 of 20,000 rows, although the manual promises retries of unknown outcomes.

**Cause.** Only a response with status 5xx reached the retry.

**Fix.** `Retries.tryRequest` treats a refused connection as 503 and a missing response as 500, also for mapping requests. The first request is not retried, so a wrong address still fails at once.

**Tests.** `ImportFailureTest.resendsARowWithAnIdAfterALostConnection` and `doesNotResendARowWithoutAnIdAfterALostConnection`.
