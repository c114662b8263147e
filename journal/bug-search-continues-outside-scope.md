# A search that waited for its analyzers could get 500

**Found by.** `RandomRequestsIT`.

**Symptom.** One of about 40,000 random searches failed with "the read's state was used outside its scope".

**Cause.** Read in the code, since the node's log was gone: the thread that built the analyzers submitted the compilation. If
that finished before its future was composed, the same thread continued the search.

**Fix.** `ReadScope.submitTaskAfter` submits from the scope. It has no cost.

**Test.** `FanOutTest.taskAfterAPrerequisiteContinuesTheReadInItsScope`.
