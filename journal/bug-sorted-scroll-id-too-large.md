# A sorted scroll returned an id that the node refused

**Found by.** An independent tester (a model).

**Symptom.** With 180,000 matches the id had 9.8 MB, and the second page got 413.

**Cause.** Only the receiving side had a limit.

**Fix.** `ScrollIds` has a compressed binary form, in which 250,000 random UUIDs fit. Past the limit, the first page gets 400.

**Test.** `SearchSequenceTest.scrollIdIsRefusedUnlessItCanBeSentBack`.
