# A settings change erased empty analysis lists

**Found by.** An independent tester (a model).

**How it showed.** After any `PUT _settings`, an index with `synonyms: []` refused every `PUT _mapping`, and `GET
_settings` lacked `stopwords: []`.

**Cause.** `IndexSettings` represented null and `[]` alike, and a merge removed every empty list.

**Fix.** `IndexSettings.resetKeys` lists the keys that were null. Only those are removed, from the settings and from
the analysis definitions. A list that an earlier release erased still applies, and is shown again once it is set
again.

**Cost.** None.

**Elsewhere.** Setting `stopwords` to `[]`, to a word and to null gives the tokens of OpenSearch 3.5, and the mapping can change after each.

**Test.** `IndexSettingsTest`.
