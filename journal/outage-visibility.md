# Showing outages and slow searches

With two of three nodes killed, the survivor reported no unreachable node and logged nothing. It read reachability from the
cluster map, which only a controller can change.

| Option | Verdict |
|---|---|
| Every node probes every other, always | 25,000 connections and probes a second at 160 nodes, for a rare event. |
| Carry health in the controller's poll | The poll interval is 5 s at 160 nodes, so noticing its absence and then probing would pass 15 s. |
| Ask the controller each second, and probe all only after 6 s of silence | Chosen: 160 small messages a second, and at most 6 + 1 + 2 + 2 s to the warning. |

Readiness is not health. If one shard were enough to make nodes unready, a load balancer would remove all of them, and with
them the writes and GETs of every healthy shard. An election makes health red for a second and changes no readiness.

Response counters start with every status at 0. Prometheus computes no rate for a series' first sample, so the first errors
would not alert.

The slow log uses OpenSearch's index setting, so it changes without a restart. A search pays one comparison with the lowest
threshold of any index. Under overload every search is slow, hence the limit of 10 lines a second.

## Measured

Three local processes on a busy shared machine. With two nodes killed, the survivor logged the outage after 5.4 s.
`AlertsIT` with Prometheus 2.42, seconds from the start of each fault until its conditions were true:

| Fault | Alerts | Seconds |
|---|---|---|
| A restore from a repository without its blobs | `SnapshotJobFailed`, `RequestsFailing` | 2.9 |
| Two nodes killed, and a write | `NodeDown`, `NoController`, `ShardUnavailable`, `WritesFailing`, `WritesSlow` | 7.0 |
| One of them started again | `CopiesMissing` | 8.9 |
| Four leaders paused in turn | `LeadersChanging` | 17.6 |
| Indexing paused | `IndexingBehind` | 34.1 |
| 400 clients for 10 s | `SearchesSlow`, `SearchesRejected` | 18.3 |
| A 2 GB file system filled | `DiskLow` | 8.2 |
