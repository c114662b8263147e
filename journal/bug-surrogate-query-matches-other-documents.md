# An unpaired surrogate in a query matched `?`

**Found by.** An independent tester (a model).

**Symptom.** `_delete_by_query` for an id that was truncated within an emoji deleted the document `sofa?`. The hits of a `term` depended on the node.

**Cause.** `String.getBytes` writes `?` for an unpaired surrogate.

**Fix.** One rule, `RequestStrings`: such a string gets 400, unless it is a value in a document. `JsonCursor` applies it to strings and raw objects, so it covers names, mappings and settings. In a bulk it fails only the item. `query_string` checks the result of its own escapes. URLs and JSON keys were refused already. Documents are parsed as before, so log entries and stored sources are unaffected. Substituting U+FFFD was rejected, because that names another id too. The cost is a 400 for a truncated search text.

**Test.** `MatchAgreementIT.unpairedSurrogateIsRefusedOutsideDocuments`.
