# An internal retry of a deletion removed an acknowledged document

**Found by.** An independent tester (a model).

**How it showed.** Two nodes lost their connections after forwarding the creation and the deletion of one index. A document
that was written after the index had disappeared was acknowledged, and then got 404.

**Cause.** Read in the code: the retried creation [revived the index with its id](bug-create-retry-revives-deleted-index.md),
so the retried deletion matched it.

**Fix.** The fix of that bug: the controller applies each request once, and never reuses an index id. The script of this case
passes too.

**Cost.** None beyond that fix.

**Test.** `ControllerRequestScenarioTest.delayedAttemptOfACreationDoesNotReviveTheDeletedIndex` covers the revival that this
case needs.
