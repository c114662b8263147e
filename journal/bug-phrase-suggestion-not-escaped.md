# The highlighted text of a phrase suggestion was not escaped

**Found by.** An independent tester (a model).

**Symptom.** With HTML tags, `highlighted` had the `<` of a document or of the request as markup.

**Cause.** `PhraseCorrector` joined the words and tags as they were.

**Fix.** It escapes the words by the rule of highlights. `text` stays as it is.

**Test.** `ReferenceResponsesIT.phraseSuggestionIsEscapedBetweenHtmlTags`.
