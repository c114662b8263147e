# A sorted scroll looped while documents were added

**Found by.** An independent tester (a model).

**Symptom.** The first page took 6 to 14 s, until the index had outgrown `max_result_window`, and then got 400.

**Cause.** The search that lists all hits asked for exactly the previous total, and one insert made it start again.

**Fix.** It asks for twice the total and 1,000 more, up to the window. The sizes grow geometrically, so the loop is bounded.

**Test.** `SearchSequenceTest.sortedScrollStartsWhileDocumentsAreAdded`.
