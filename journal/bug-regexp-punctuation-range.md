# A regexp range that starts with punctuation matched other documents

**Found by.** An independent tester (a model).

**Symptom.** On a keyword with a normalizer, deleting by `.*[^!-~].*` deleted all 4 documents instead of 1. No release has
this bug.

**Cause.** `PatternNormalizer` escaped both bounds, and Lucene's parser starts no range at an escape.

**Fix.** A range is rewritten only if it becomes one of letters or digits with the same size. `RegexpTokens` starts no range
at an escape. It has no cost.

**Test.** `PartialTermTest`.
