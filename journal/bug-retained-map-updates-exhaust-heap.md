# New fields on an index with synonyms exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** An index had 20,000 synonyms. After 29 documents with one new field each, a node with 256 MB exited
with `OutOfMemoryError`.

**Cause.** `LocalClusterMap` kept 256 decoded updates of any size. Each schema change added two, with two copies of
the synonyms in each.

**Fix.** The history is limited to 2 MB of encoded updates, apart from the last two. Equal settings, analysis settings
and mappings are interned, so the map, its history and all shards of a node share one copy.

**Cost.** Each node encodes every update once to measure it. A node that has missed large updates receives the whole
map.

**Test.** `LargeMapTest`.
