# A fraction is refused for an integer that its bulk has replaced

**Found by.** The project's own records.

**How it showed.** A bulk replaced the last integer beyond 2^53 of an inferred `long`, and its next item got 400 for a fraction.

**Cause.** The search for such integers ran before the earlier items.

**Fix.** If the search finds one while an earlier item is unfinished, the coordinator waits for that item and searches again. A refusal that is final for one item still holds for the later items of its group.

**Cost.** One more search in that case.

**Test.** `WideningIT.fractionFollowsTheReplacementOfTheLastUnsafeIntegerInOneBulk`.
