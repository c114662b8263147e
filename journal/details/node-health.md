# Cold, slow and stopping nodes

As of release 0.5.0. [The manual](../../docs/README.md) has the summary.

Such a node fails `/_ready`, makes health yellow, gives up its leaderships, and serves other nodes' searches only if no other
copy can. It keeps replicating, and returns by itself. Plan capacity for one copy of each shard being out.

| | A node is slow if |
|---|---|
| CPU | For 2 s it loses 40% of its cores' time to stalls of the whole process, to other processes, or to its host |
| Disk | Three syncs in a row, one a second, take 150 ms |
| And | That is twice the worst figure of most peers. Slowness of all nodes takes none out. |
| Capacity | It leaves only if the healthy nodes that share its shards had, within the last 8 s, as many spare cores as it uses. |
| Limit | A third of a shard's copies, or one, may be out for any reason. Beyond that a slow node stays in service. |
| Return | 5 s after the cause ends. The delay doubles, up to 40 s, if it recurs. A node that stays between a quarter of a limit and the limit returns after 40 s. One that left for its CPU, and while it is out loses 40% of the CPU time that it asks for and twice the share of its peers, returns after 5 minutes. |

A cold node runs searches itself, and updates of ids that do not exist, so that its code is compiled and its caches are filled:

| After | It runs | For at most |
|---|---|---|
| A restart, a lost disk, or its first search replica | Its peers' current searches. After up to 30 s more for its compiler, it takes its share gradually, and health turns green when its compiler is idle. | 45 s |
| A restart of the whole cluster | The searches in `recent-searches` in its data directory | 10 s, after waiting up to 60 s for its replicas |
| Storing 250,000 documents in a shard that nobody searches or loads | Searches made from those documents, from 3 s after the load. It stays in service, and stops when clients search or load. | 10,000 searches, or 60 s |

A restarted node opens HTTP after its warm-up, or after 75 s. Without searches to run there is no delay. Warm-up searches count in the
metrics. A node that serves 1,000 searches a second writes the last 2,048 to `recent-searches`, and deletes that file after a day without such load.

## Measured

Three runs of each [stress scenario](benchmark.md#stress-scenarios), side by side on one idle 32-core AMD EPYC machine. Three nodes of
2 cores get 6,600 searches and 13,200 updates a second, which is 60% of the peak of release 0.3.0. **Bold** figures miss 50 ms.

    bin/kavra bench small --scenario slow-disk,cpu-contention,stalled-node,empty-disk,rolling-restart --rate 11000 --seconds 15 \
      --warm-up-seconds 70 --listings 1000000 --description-percent 10 --heap 4g --cores 0-5 --load-cores 6-9

| Scenario | Out of service after, s | Search p99 of the worst 5 s after that, ms | Write p99, ms |
|---|---|---|---|
| Slow disk | 3.5 to 3.8 | 24, 17, 14 | 24, 18, 21 |
| CPU contention | 3.0 to 3.3 | 12, 14, 12 | 19, 20, 19 |
| Stalls | 3.0 | 13, 21, 14 | 22, 24, 18 |
| Empty disk | | 44, **59, 61** | 35, 34, 44 |
| Rolling restart | | **137**, 32, **131** | **89**, 47, **65** |

No request failed. Such nodes do not hold when all are cold at once, because compiling takes much of their CPU. In one run each, a ramp directly after
a load failed 1.1% of the searches and held from 50 s on. After a crash of the cluster, it held from 50 s after the kill.
