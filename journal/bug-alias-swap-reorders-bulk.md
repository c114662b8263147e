# An alias swap reordered a bulk's items for one id

**Found by.** An independent tester (a model).

**How it showed.** A bulk indexed an id through an alias and then deleted it through an index's name, while the alias
moved to that index. The delete applied first, so the document stayed.

**Cause.** The two items went to different indices at once. The old index refused its item, which was then sent to the
new index, behind the later one.

**Fix.** `ChunkSelector` postpones an item to a later chunk if the current one has its id under another name. Two
names that are both indices still proceed together, so that a healthy index does not wait for an unavailable one. If
`remove_index` turns one of them into an alias meanwhile, its item gets 503.

**Not chosen.** Ending the chunk at the first repeated id: a client that alternates between two names would get one
log round for every two items.

**Cost.** A bulk that writes each id through two names, one of them an alias, takes two log rounds for each megabyte
in place of one.

**Test.** `BulkOrderScenarioTest`.
