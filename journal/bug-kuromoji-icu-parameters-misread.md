# Three Kuromoji and ICU parameters gave other tokens than in OpenSearch

**Found by** an independent tester (a model).

**Symptom.** `_english_` among Kuromoji's `stopwords` was one word, `stoptags` with commas removed nothing, and the token filter `icu_normalizer` obeyed `mode`.

**Cause.** These components did not share the list handling of the others, and the two ICU filters shared their parameters.

**Fix.** `PluginParameters` rewrites the three for an index that feature version 5 creates. An earlier index keeps its tokens, since moves analyze its documents again.

**Cost.** A new value of the stored `rulesVersion`. Still refused with 400: `remove_trailing`, `stopwords_case`, `unicode_set_filter` of `icu_analyzer`, and a `mode` in capitals. The manual lists them. The error for two equal dictionary rules names the rule (`Version4AnalysisTest.repeatedDictionaryRuleIsNamed`).

**Test.** `PluginParametersTest`.
