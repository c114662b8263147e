# A scroll got 400 for an id that many indices have

**Found by.** The project's own tests.

**How it showed.** With `max_result_window` 2, a scroll of three indices that all had the id `a` got 400 on its second page.

**Cause.** Documents with one id tie, so `ScrollCursor.fetchHitsOfIds` read them all in one search.

**Fix.** If they exceed the window, it searches a few indices at a time.

**Test.** `ScrollPagesIT.unsortedScrollReadsAnIdThatMoreIndicesThanTheWindowHave`.
