# Under `date||epoch_millis`, the year 2026 was 2 s after 1970

**Found by** an independent tester (a model).

**Symptom.** `_delete_by_query` from `"2026"` deleted every document. Four other named formats refused texts that OpenSearch accepts.

**Cause.** Each name's printing pattern was also its parser, so the year fell through to the epoch format.

**Fix.** Feature version 5 tries a second parser first, which adds the missing texts. Moves and replays parse stored sources again, so a field keeps the rules of the version that added it: the controller marks new fields with a hidden option. Ranges, aggregations and `docvalue_fields` follow the index's version, so a bound is right in old fields too. `DateFormat.selectRules` puts the version into the pattern, which already travels in shard replies.

**Method.** 32 names and 158 texts were compared with the parsers in OpenSearch 3.5's library, rounding down and up. [The differences](../docs/reference/differences.md) list what remains.

**Not chosen.** Making `date_time` as strict as OpenSearch's would turn a bound of `2026` into milliseconds for programs that work today.

**Cost.** A hidden field option and a marker in replies, both from version 5. An old field that stored `"2026"` as milliseconds needs a reindex. Its `term` queries and decay origins keep the old rules.

**Tests.** `DateFormatTest`, `DateRulesTest.boundOfFourDigitsIsAYear` and `DateRulesScenarioTest`.
