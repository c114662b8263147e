# The guide's live reindex failed after the quick start

- **Found by:** an independent tester (a model).
- **Symptom:** `PUT /shop/_alias/listings` got 400.
- **Cause:** The quick start imports a file into an index `listings`, a step that `GuideIT` left out.
- **Fix:** The example uses the alias `catalog` and the index `shop-v2`.
- **Also:** In reading order, the page on scripts showed a stock of 3 for a listing whose stock the page on indexing had changed. A job's script failed on listings that earlier pages had added without `popularity`, and a count included a deleted one. The examples now hold in either order.
- **Cost:** None.
- **Test:** `GuideIT` creates the quick start's imported index before each page, and also runs all pages in the manual's order on one index.
