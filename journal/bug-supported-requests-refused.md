# Six requests with documented features got 400

**Found by.** An independent tester (a model).

**Symptom.** An object in a number with `ignore_malformed`; sort `missing: 0` on a formatted date; a mapping update that
repeats a default; `avg` with a quoted `missing` on an unmapped field; `exclude` beyond the integer range; the stemmer
`german2`. Likewise `plural_english`, the Nynorsk stemmers, `now+d`, and `terms` on an unmapped name that starts with `_`.

**Cause.** Each check was stricter than that of OpenSearch. The mapping update compared written parameters, not effective
ones.

**Fix.** All are accepted. The object is ignored only from entry version 3 on, so that an older log still refuses it. An
integer as the `missing` of a date sort is now always milliseconds.

**Elsewhere.** On a node, an object in a date, the stemmers, `now+d` and a name with `_` are accepted.

**Test.** `ReferenceResponsesIT`: "request options". Also `EntryVersionTest.objectIsAnIgnorableMalformedValueFromVersion3On`.
