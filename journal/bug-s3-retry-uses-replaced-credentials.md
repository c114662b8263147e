# Retries of an S3 request kept replaced credentials

**Found by** an independent tester (a model).

**Symptom.** A restore failed with 403 when the service came back with a new key, although the credentials file had that key.

**Cause.** The SDK resolves credentials once for all attempts of a call.

**Fix.** `S3BlobStore` repeats a refused call once if the file has changed since the call began.

**Cost.** One more read of the file for each call.

**Test.** `S3RepositoryTest.requestIsRepeatedWithCredentialsThatWereReplacedDuringIt`.
