# A remote error showed escaped credentials

**Found by.** An independent tester (a model).

**Symptom.** A remote error that quoted `CORP\\reader` in JSON reached the task's result and the log.

**Cause.** The redaction searched for the unescaped strings.

**Fix.** With credentials, no text of the remote cluster is quoted, except an error type such as `security_exception`. That includes the messages of the parser and the HTTP client.

**Not taken.** Searching for more encodings, of which there is no complete list.

**Cost.** Such errors say less. `JobsIT` expects `index_not_found_exception` where it expected "no such index".

**Test.** `RemoteScrollTest.errorQuotesNoEncodingOfTheCredentials`.
