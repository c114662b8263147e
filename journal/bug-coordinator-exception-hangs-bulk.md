# An unexpected exception outside validation left a bulk unanswered

**Found by.** A test that a model wrote, which makes each call of a write coordinator to its map, controller or transport throw in turn.

**How it showed.** The bulk never ended and kept its pending bytes. No known input causes such an exception.

**Cause.** [Only validation](bug-bulk-hang-leaks-write-budget.md) ended its writes on an exception. Elsewhere the failed task held
the last reference to them.

**Fix.** `BulkWatchdog` ends a bulk 100 ms after its timeout, the interval at which a coordinator checks any timeout.
Its unfinished writes get `write_outcome_unknown`, since any may have
been sent. An exception no longer strands the other bulks of the inbox, or marks a session as being opened.

**Cost.** One entry in a set for each pending request; not measured.

**Test.** `CoordinatorExceptionScenarioTest`.
