# Placement on nearly full nodes waited without a cause, or never settled

Found by a model, with `TightClusterTest`. It runs the real controller on 4 to 12 unequal nodes at 40 to 95% of their column limit and disk, in one or three zones,
through joins, drains, cancellations and ten lasting faults.

| Symptom | Cause | Fix |
|---|---|---|
| Health was green while a node lacked its disk reserve, until its copies lagged. | Only a failing disk counted. | Such a node makes health yellow, and is named. |
| A drain or growth waited for disk space, and no problem was listed. | Only column memory was explained. | Failing moves and failed joiners are named. |
| `rebalancing` stayed true for ever under green health. | A planned node lacked the memory, and another kept the copy. | The plan ends there, the node is named, and the plan continues once it has the memory. |
| A partition moved from three zones to two. | Only voter changes checked zones, and the target had a substitute. | A move waits unless the target has as many zones as the source's usable voters, or as planned. |
| Moves took a node past its column limit. | Several moves ended between two reports, so each was planned with the same usage. | A move counts as running for two more poll intervals. |
| In a drain that did not fit, copies changed nodes for ever. | A voter that blocked moves was replaced, forgotten after 60 s, and planned again. | It is remembered while any move to that shard is blocked. |

## Limits

- A node holds a partition twice while that moves between two of its shards. One such move may pass the column limit, because a full cluster could otherwise not grow.
- A join that failed for lack of disk space is retried, so `rebalancing` stays true. Health is green if another node holds the copy.
- `DiskLimitChecker` requires that copies leave the space that writes need; for that, the simulated engine links its files. It leaves out the growth of logs and metadata, which are as large as the simulated reserve. It covers exports, until one may take the reserve after 16 failures.

## Cost

Above 95% of the column limit, a node receives one partition every 2 s.
