# `search_after` over a long and a double index skips a value beyond 2^53

- **Found by:** an independent tester (a model).
- **Symptom:** With the long 2^53+1 in one index and the double 2^53 in another, descending pages of one hit never returned the long.
- **Cause:** The merge compared the two as doubles and saw a tie, while the long's index applied the cursor exactly.
- **Fix:** `SortValue` compares exactly. From feature version 5, a double field keeps an integer cursor exact unless it is a double's exact or shortest decimal form.
- **Failed attempts:** The comparison alone moved the skip to the double. Telling the highest long from 2^63 broke clients that send a missing value's cursor as a double.
- **Limit:** A long that equals a double's shortest form, such as 1152921504606847000, is read as that double.
- **Test:** `SortValueTest`, `ClientRequestsTest.integerCursorOfADoubleIsRoundedOnlyIfAHitCanShowIt`.
