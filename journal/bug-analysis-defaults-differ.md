# `dictionary_decompounder` dropped subwords, and four smaller differences

**Found by** an independent tester (a model).

**How it showed.** With `hand`, `schuh` and `handschuh` in the list, `schuh` missed `lederhandschuhe`. A blank line among synonyms got
500, which no release did. `mappings` as one string with commas mapped nothing. The name `common_grams` used English stop words.
`plural_english` turned `aches` into `ach`.

**Cause.** Lucene's factory ignores subwords by default. The count of synonym pairs assumed a phrase in every line. The others were
different rules.

**Fix.** Indices created with format 3 follow OpenSearch, and older ones keep their terms. A request's string of rules is split at commas if
every part is a rule.

**Cost.** The filter retains up to 32 subwords for each character, so in a new index it refuses a token of over 16,384 characters.

**Test.** `ReferenceResponsesIT`, "defaults of filters", and `AnalysisDefinitionTest.storedFilterKeepsItsTerms`.
