# A bulk that alternated one id between two aliases timed out

**Found by.** An independent tester (a model).

**How it showed.** 3,000 items took 8 s, against 0.2 s in release 0.2.0, and larger bulks passed their timeout. No release
had this bug.

**Cause.** The fix of [bulk order](bug-alias-swap-reorders-bulk.md) took one log round for each change of name.

**Fix.** After 16 rounds, the remaining items of the id are bound to the indices that their names denote, and sent as one
group for each index. Groups for different indices cannot reorder each other. On three nodes, 3,000 items now take 0.2 to 0.6 s,
and 50,000 under 3 s.

**Not chosen.** Binding from the first round: every client that writes through two aliases would get 503s at a swap.

**Cost.** A bound item gets 503 if its alias moves while it is in flight.

**Test.** `BulkOrderScenarioTest.longAlternationOfOneIdEndsWithinTheTimeout` and `itemsOfALongAlternationAreRefusedIfTheirAliasMoves`.
