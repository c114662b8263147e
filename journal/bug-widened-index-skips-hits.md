# Pages over a widened and another index skipped hits

**How it showed.** Two indices had an inferred `long`, and one had widened it. Paging both with `search_after` returned four of five documents, with no write in between.
With a field that was `double` from the start, it returned all five.

**Cause.** A widened field read the missing value of a `long` as its own, infinity, so that a page from before the change could continue.
The other index still shows that value, and its hits sort before infinity. The widened index thus skipped documents without a value whose next sort key was lower.

**Fix.** The value is converted only if every index of the search has widened the field. `FallbackFields` tells the shards; it does so only with a widened field, and so from feature version 4 on.

| Rejected | Reason |
|---|---|
| Never convert it | A page across the change repeats the documents without a value. |
| Keep showing the missing value of a `long` | 1e300 would sort after it. |
| Compare both missing values as equal | It changes the order over existing `long` and `double` indices. |

**Test.** `WideningIT.pagesOverAWidenedAndAnotherIndexHaveEveryHit`.
