# `more_like_this` scores depended on the previous search

**Found by.** An independent tester (a model).

**Symptom.** With `boost_terms`, page 2 repeated page 1 after the index had grown.

**Cause.** The boosts used the coordinator's estimate of the index size, which each search updated. So did the suggesters' `min_doc_freq` and `max_term_freq`.

**Fix.** From feature version 5 on, the round that counts the terms also counts the live documents (`StatisticsKey.INDEX_SIZE`). It needs no further message.

**Test.** `ScoreHistoryIT.scoresEqualThoseOfAFreshIndexAfterAnyHistory`.
