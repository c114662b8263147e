# `search_after` over a long and a double index skips a value beyond 2^53

- **Found by:** an independent tester (a model).
- **Symptom:** With the long 2^53+1 in one index and the double 2^53 in another, descending pages of one hit never returned the long.
- **Cause:** The merge compared the two as doubles and saw a tie, while the long's index applied the cursor exactly. A `float` index had the same fault from 2^24 on, since it rounded the cursor of a long.
- **Fix:** From feature version 5, if a sort field has integers in only some indices of a search, each index reads an integer cursor exactly. It also shows a floating-point value between 2^53 and 2^63 as the long with its shortest digits, such as 1152921504606847000 for 2^60. Merges and cursors then compare longs, and a cursor has one meaning.
- **Also:** The `after` key of a `composite` aggregation had the same fault, and has the same fix. A tester (a model) then showed that a key sent as a string, such as `"5.99"`, was still truncated by the `long` index. It is now read as its number, also over an `integer` and a `long` index, where a third tester got 400.
- **A float beside a double,** found by another tester (a model): a `float` index read the cursor 1500000.25 of a double as its own value, which it shows and orders as 1500000.2, so pages looped or skipped hits. Such a field now counts as mixed too, and a float then accepts only its shown digits as its own.
- **`unmapped_type`,** found by a tester (a model): with `missing`, an index that lacks the field acts as one of that type, which now counts as mixed too. Without `missing` it does not, so a float of ±2^63 tied with the missing value of a `long`.
  Counting that as mixed would stop every such search from rounding a cursor that has a float's exact digits, which is far more common. From feature version 6, only that one cursor is not rounded.
- **Failed attempts:**
  - An exact comparison of a long with a double had no feature version, and the cursor did. Before the finalization, a field that was not the first sort key then repeated two hits for ever, where 0.4.0 was right. Hits are compared as in 0.4.0 again.
  - A double index took an integer for a double if it was that double's exact or shortest form. A long can have the same digits.
  - Telling the highest long from 2^63 broke clients that send a missing value's cursor as a double.
- **Cost:** Such a search shows `1.0E16` as `10000000000000000`.
- **Limit:** Before the finalization, pages of hits are as wrong as in 0.4.0, and those of buckets stay wrong too. A node of that release may coordinate or serve any page, and it rounds in the merge but not in the first key of a cursor.
- **Test:** `MixedNumberPagingTest`, `ClientRequestsTest.integerCursorOfADoubleIsRoundedIfNoIndexHasLongs`.
