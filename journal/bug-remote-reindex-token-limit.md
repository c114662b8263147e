# A remote reindex applies a document's limits to a whole page

- **Found by:** an independent tester (a model).
- **Symptom:** With the default page of 1,000 documents, those of about 290 tokens failed with 500, "malformed response". So did one document of 98 levels.
- **Cause:** The page was parsed as a request, with its 300,000 tokens and 100 levels.
- **Fix:** `JsonCursor.parsePage` has no token limit, and room for the response's own levels. The page's bytes are reserved, and each document meets its limits when it is written.
- **Test:** `RemoteScrollTest.limitsOfADocumentDoNotApplyToItsPage`.
