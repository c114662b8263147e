# Scrolls repeated updated documents, or had short pages

**Found by.** An independent tester (a model).

**Symptom.** Sorted by `_id` and a price that the client raised, a scroll returned the last hit of each page again, without end. Over two indices, pages of 100 had 99 hits. The id of a scroll with 1,500 `terms` did not fit in a URL.

**Cause.** `search_after` included the mutable keys. Documents with one id in several indices tie, so each page dropped its last id.

**Fix.** `IdOrderScroll` excludes the last id from the next search. The cursor lists the indices that may still have that id, and the next page reads them first, at the cost of a second search for each page over several indices. Scroll ids are Huffman-coded, which bounds their expansion to 8 times. A much longer query still needs its id in the body. Scroll ids of 0.2.0 get 404.

**Elsewhere.** On two nodes, `_score` after `_doc` or `_id` returns each document once while its score changes.

**Test.** `ScrollPagesIT`.
