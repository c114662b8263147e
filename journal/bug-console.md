# The console showed stale or wrong state

Found by an independent tester (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| Health stayed green while the serving node was paused or dead. | Requests had no timeout, and a failure left the badge alone. | A poll times out after 6 s. A failure shows `unknown` and removes the load figures. |
| Words in sub-fields, nested fields and `search_as_you_type` fields had no hits. | Only `text` fields under `properties` were searched, without a `nested` query. | The query follows the mapping. |
| Hits of an earlier search stayed, or replaced newer ones. | Every response was rendered, and a failure changed only the summary. | A search clears the hits, and only the latest one renders. |
| A drain showed no progress, and never `drained`. | The page read only partition moves and `state`. | Moves lists drains and replica copies. |
| A `long` lost digits. | `JSON.parse` makes doubles. | Numbers keep their source text. |
| A dead node's document count rose. | The count is that of its shards. | An unreachable node has no figures. |
| A search with no index requested another host. | The path began with `//`. | It shows a message. |
| A drained and stopped node was a problem. | `HealthView` counted every silent member. | It omits drained nodes, also from `kavra_cluster_unreachable_nodes`. |
| A failed restore was no problem. | Problems ignored snapshot jobs. | The page lists a failure for an hour. |
| Without a majority, the header named the dead controller. | A failed poll only dimmed the panels. | It removes them, and the header says `controller unknown`. |
| An index of 900 documents had "614 documents" while a shard was down. | The page ignored `exact_count`. | The count is unknown beside a red shard, and otherwise approximate. `kavra cluster status` qualifies it too. |
| A deleted index's hits stayed under the next index's name. | The list changed its selection silently. | A change of the selected index, by name or UUID, removes the hits. The summary names the index. |
| An outage gave "There is no index to search". | The list had never loaded. | It says that the list is unavailable. |
| Moves showed "None" during a rebalancing. | The planner waits between moves, and short ones end between polls. | The page shows `rebalancing`, and counts the partitions that have changed shards. |
| Four words failed on 300 text fields. | They are 1,200 clauses, and the limit is 1,024. | The page halves the fields until each search fits, and merges the hits by best score. The total may then be a lower bound. |

## Cost

The search box needs a browser with `JSON.rawJSON`. The hour is measured by the browser's clock, from the job's start if the page was not open when it failed.

## Test

`ConsoleIT`.
