# A word that no document had any more got no suggestion

**Found by.** An independent tester (a model).

**Symptom.** After a typo was corrected in every title, a search for it had no hit and no suggestion.

**Cause.** The suggester took the typed word's frequency from the lagging version.

**Fix.** It counts the word on the shards, under every feature version. The cost is one round for each suggestion on a text field.

**Test.** `ScoreHistoryIT.scoresEqualThoseOfAFreshIndexAfterAnyHistory`.
