# Comma-separated words had no effect

**Found by** an independent tester (a model).

**How it showed.** The rule `mice, mouse => mouse`, `"stopwords": "buy,cheap"` and `common_words: _english_` were accepted, and each was taken as one word.

**Cause.** A scalar setting became a list of one value, and the left side of a rule one dictionary key.

**Fix.** Scalar word lists are split when a request is parsed, so stored settings are unaffected. `WordLists` splits rules and resolves named lists, only for an index
whose `AnalysisSettings.rulesVersion` is 3: the postings of an older index were made without that.

**Cost.** An index of an earlier release keeps its behaviour until it is reindexed.

**Elsewhere.** Scalar lists of 11 parameters were compared with OpenSearch 3.5, and two faults were fixed. `"synonyms": "a => b, c => d"` got 400. `GET _settings` showed `["1,5"]` as a scalar, so a copy of the index had two words (`SettingsRendererTest`). `"synonyms": "a, b"` stays one rule: OpenSearch splits it into two without effect, which is this bug.

**Test.** `AnalysisDefinitionTest`.
