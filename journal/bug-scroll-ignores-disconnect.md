# A disconnect did not cancel the search of a scroll

**Found by.** An independent tester (a model).

**Symptom.** The search kept using CPU time after its client had left.

**Cause.** Scrolls did not register their searches with the request.

**Fix.** Searches and scrolls share `SearchSequence.createSearcher`, which does. `_delete_by_query` is a write, and continues. Reads by id are not cancelled either: they are at most 10,000 lookups.

**Test.** `ScrollDisconnectTest`.
