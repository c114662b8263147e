# The guide's live reindex failed after the quick start

- **Found by:** an independent tester (a model).
- **Symptom:** `PUT /shop/_alias/listings` got 400.
- **Cause:** The quick start imports a file into an index `listings`, a step that `GuideIT` left out.
- **Fix:** The example uses the alias `catalog` and the index `shop-v2`.
- **Cost:** None.
- **Test:** `GuideIT` creates the quick start's imported index before each page.
