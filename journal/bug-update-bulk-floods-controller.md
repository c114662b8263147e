# One bulk of updates filled the controller's queue

**Found by.** An independent tester (a model).

**How it showed.** After `dynamic` became true, a bulk updated 3,000 documents with 900 distinct stored fields. Most
items failed after 30 s, and health got 429.

**Cause.** In the [first fix for stored fields](bug-update-skips-dynamic-mapping.md), an entry reported one document
and deferred the rest, which were sent again at once. Each document started its own change. No release had this bug.

**Fix.** Each update reports only its own new fields, up to 10,000 for an entry. The coordinator adds those of a group
in one change, and holds the group's deferred writes until then. Status requests have their own share of the
controller's queue.

**Cost.** None.

**Test.** `DynamicUpdateIT` checks that the bulk takes one schema change.
