# Refused requests could fill the disk with audit lines

**Found by.** An independent tester (a model).

**How it showed.** Repeating `DELETE` with a path of 15,000 characters wrote up to 4 MB of log a second with a `search` key,
and 151 KB without a key. No release had this bug.

**Cause.** The new [audit of refusals](bug-security-small-promises.md) logged the whole path, and limited the rate only for
clients without a valid key.

**Fix.** `AuditLog` logs at most ten refusals a second for each key, with 200 characters of the path.

**Cost.** Refusals beyond that rate get no line.

**Test.** `HttpSecurityTest.floodOfRefusalsLogsFewAndShortLines`.
