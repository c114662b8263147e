# A bulk with two scripts for one id never ran

**Found by.** An independent tester (a model), in the fix that [orders items after scripts](bug-scripts-in-bulk-lose-field-order.md).

**How it showed.** Under `false_allow_templates`, both scripts got 429 after half of the timeout, at every attempt.

**Cause.** The second waited for the first, and the first stayed with the other writes of its id. The generated test repeated no id.

**Fix.** A group with nothing else to wait for executes its leading writes that are ready.

**Test.** `ScriptedUpdateIT.bulkWithScriptsHasTheOutcomesOfSingleRequests`, with 2 and 7 ids.
