# A scroll of more indices than `max_result_window` got 400

**Found by** the project's own records.

**Cause.** The search for the documents with one id asked for one hit for each index.

**Fix.** It asks for at most the window, and counts the matches to tell whether that was enough. A sorted scroll uses the same search.

**Not covered.** An id that matches in more indices than the window still gets 400. That needs a window below the limit of 500 indices.

**Tests.** `ScrollPagesIT.unsortedScrollReadsMoreIndicesThanTheWindow`; `unsortedScrollReadsAnIdThatMoreIndicesThanTheWindowHave` is expected to fail.
