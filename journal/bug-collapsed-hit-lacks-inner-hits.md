# A collapsed hit had empty `inner_hits` during updates

**How it showed.** While stock changed 50 times a second, about 7% of the searches for listings in stock had a collapsed hit with no inner hits.
Inner hits could also show another version of the hit, or totals that did not add up.

**Cause.** The REST layer found the inner hits with a second search, which took new snapshots.

**Options.**

| Option | Why not |
|---|---|
| Repeat both searches until they agree | Never ends under steady updates, and cannot see a change to a document beyond the inner page. |
| A point in time for each such search | Two more rounds to every shard, and it uses up the limit on open points in time. |
| Collect the inner hits in the first pass | The groups of the page are unknown there, so a shard would keep hits for all its groups. |

**Fix.** `GroupPhase` sends the keys of the page as a follow-up to the pinned snapshots, and fetches from them. If a node is lost, its partitions are
searched again and the page is computed again. That also saves the second read barrier and counting round. The statistics of scored inner hits are among
those of the first search, even if that is sorted by a field.

The messages and those statistics need feature version 6. Until an upgrade is finalized the second search remains, as in OpenSearch; a point in time avoids it.

**Test.** `CollapseIT`.
