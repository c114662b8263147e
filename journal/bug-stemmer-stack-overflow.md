# One long word stopped every replica

**Found by** an independent tester (a model).

**How it showed.** A title of 60,000 `y` followed by `ing`, under a tokenizer without a length limit, overflowed the stack on every replica at every replay.

**Cause.** Lucene's Porter stemmer recurses once for each `y` of a run. Its Brazilian stemmer takes quadratic time.

**Fix.** `StemmerInputLimit` hides a token from a stemmer or a normalization if it has over 64K characters, or, before the Porter stemmer, a run of over 1,000 `y`. The
language analyzers need no limit, because their tokens have at most 255 characters.

**Rejected.** Marking such tokens as keywords, before stemmers only: a second tester blocked writes with one 6 MB word in Snowball stemmers
and normalizations, which are quadratic too, and the latter ignore the mark. Catching `StackOverflowError`, because stack sizes differ between replicas. A low length limit, because it would change existing terms.

**Cost.** One more filter before each stemmer; not measured. A stored token with such a run matches again once its document is rewritten.

**Test.** `StemmerInputLimitTest`.
