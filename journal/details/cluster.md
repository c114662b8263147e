# Controller, placement and membership

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

## The controller

The cluster map lists nodes, indices, generations, partition owners and shard replicas. It is stored
in the metadata group, which has 3 voters, 5 from 9 nodes up, and 5 or 7 if an index has that many. That group's leader is the
controller. It polls each node, which carries map updates out and load reports back: after each change
of the map, and otherwise every second, rising to every 5 s between 34 and 167 nodes.

| Without a controller | |
|---|---|
| Continue | Searches, writes, elections, moves in progress, node restarts |
| Fail with 503 | Creating and deleting indices; changes of mappings (dynamic fields too), settings and aliases; rollover; drain; health; requests for an index that the node does not know, or for a pattern such as `*`; documents that the index would refuse |

A deletion, or a change of mapping, settings or aliases, is applied on every shard of the index before it becomes
visible. It is refused with a 503 while a shard has no majority. If a shard loses its majority in
the middle of a change, the index's other shards still answer reads by id, and take the writes that both definitions accept.
A write that needs a new field or a widening waits until the shard returns. So do searches, if the mapping or the analyzers change.

A controller that is cut from a shard's majority hands over to a voter that reaches more nodes. So does a group's leader
that is cut from a joining voter, or from any copy while the cluster rebalances.

A node repeats a request that a change of controller interrupts, for up to 25 s, and it takes effect once. A creation
that was planned on a node that is then lost is abandoned, which frees the name.

A cluster holds at most 500 indices, and an index at most 1,000 aliases and 14 MB of mapping and analysis settings.
Every node holds all definitions, so give all nodes a similar heap. A change gets 400 if it takes the definitions past a
quarter of the controller's heap, or [what its data leaves](memory.md), counting about 800 bytes for each ordinary field and 300 for each synonym rule.
Each pair of synonyms adds 3 bytes, and a list counts again for each further analyzer that uses it. Synonyms count as the earlier components of their analyzer emit them.

## Placement

A new index is spread over all active nodes, in disjoint groups of three. A group is one shard, and a search visits one node of each.
One or two nodes left over hold [search replicas](../../docs/operations/cluster.md#search-replicas). They join the last group in a ring of four or five smaller shards
only if the data does not fit otherwise, or if `index.number_of_shards` asks for that many shards anyway.

| Nodes | 1 to 3 | 4 | 5 | 6 | 12 | 40 | 160 |
|---|---|---|---|---|---|---|---|
| Shards of a new index | 1 | 4 | 5 | 2 | 4 | 13 | 53 |

- There are more shards if `index.number_of_shards` asks for them or the mean shard passes 256 GB of JSON, and
  fewer if the index has too few partitions to fill them.
- All generations of a slot stay on one shard while there are at least two slots for each shard.
- Zone spread comes before balance. With zones of unequal size, nodes of the small zones hold more. A change of `node.zone` gives a new layout.
- An intact copy leaves only when the planned number of intact copies remains. A drain, or a lower `number_of_replicas`,
  therefore waits while a planned node is down, or cannot take its copy and [no other node can](replication.md#changing-voters).
  Repair or drain that node too.
- With fewer nodes than copies, an index runs with fewer and is yellow. A failure never lowers the
  count; a drain can.
- Add or drain nodes in one batch where you can. Each intermediate size is a layout of its own, and
  passing through it copies more data.
- Drain to a multiple of three for the fewest shards.
- Nodes get equal shares, whatever their heaps. After 30 s at its column limit, or of blocking moves, a node gives whole replicas to nodes with room, and `rebalancing` stays true.
- A copy may fill a node's column memory to 90%, and a repair to its limit. Moves fill it to 95%, and then run one at a time if the layout fits.

| Health | Meaning |
|---|---|
| green | The metadata group, and every shard that owns or receives a partition, has all its copies and voters. Each is up to date and in contact with its leader. |
| yellow | Some copy is missing, is recovering, is on a cold, slow or stopping node, has a stalled or failing disk, is cut off from its leader, or lags by more than 5 to 10 s. Or an index is being created or restored, a change of one has been pending for 25 s, a move reports a `failure`, or a recovery is unfinished. Or a voter is at its column limit, a node with a copy lacks its disk reserve, a repair or move waits for column memory, or a group lacks its planned spread over zones. |
| red | Some shard that holds a partition has no leader or no majority, or the controller reaches none of its nodes. |

The health of named indices covers only their shards.

## Search replicas

Every copy that `index.number_of_replicas` asks for votes, up to `index.max_voters`, so five copies survive two failed nodes.
More than seven copies need an explicit `max_voters`. Any further copies are search replicas: they apply every write
and serve reads with the same guarantees, and no acknowledgement waits for them. If a voter is lost or drained, a
search replica takes its place without a copy.

With `index.number_of_replicas` set, nodes form groups of that number plus one, and each group is one shard.
Nodes that are left over are spares, unless the data needs a ring.

`GET /_kavra/cluster` lists each shard's `replicas`, the `search_replicas` among them, and the `joining_replicas`
that are still copying.

## Copies or partitions

Every search visits every group, and every node of a group stores its data and applies its writes. So copies add capacity for searches, and
groups add capacity for data and writes. Unless `index.number_of_replicas` is set, the planner chooses. Its further copies are search replicas.

| Event | Layout |
|---|---|
| Nodes join, and searches took a tenth of the cores at their peak of the last week | Copies. More groups if that saves a fifth of the CPU at that peak, or if a writer thread was 60% busy. |
| Nodes join without such searches | Copies. More groups if the writer threads are a quarter busy, or a group has under 256 MB of JSON, no further copies, and searches never took a whole core. |
| All indices together would take 80% of a node's column memory, page cache or disk space for data | Groups split until they take 60%, down to three copies. |
| A group passes 24 nodes | Groups split into at most 18. |
| After a day under one controller, another number of groups would save a fifth of the CPU at the peak | Groups merge or split, if the peak took a quarter of the cores, once the load takes under half. |
| Nodes are drained or lost | Search replicas go first, and then groups. |

- The page cache is a node's memory less its heap, and must hold all files but the sources. Data may take two thirds of a disk.
- Nodes with one advertised host share its memory and free disk space. Among unequal nodes, the lower quartile counts.
- A node without the column memory or disk space for a further copy gets none, and `rebalancing` stays true until it has room.
- A node that changes its group serves its old copy until the partitions have moved, if it has room for both.

Each index in `GET /_kavra/cluster` has the reason for its last change:

```json
"layout": {"group_count": 1, "adds_search_replicas": true, "reason": "nodes joined while the data took at most 19% of a node's column memory"}
```

## Comparing copies

At one log entry, each copy of a shard hashes its ids, versions, `_seq_no` values, sources and tombstones in the background. That
happens when an upgrade is finalized, every `shard.comparison_interval`, and after `POST /_kavra/comparisons`.
`GET /_kavra/comparisons` shows each shard's last digests, and `"completed": true` once none is pending.

| `outcome` | Meaning |
|---|---|
| `equal` | Every copy has the same digest. |
| `incomplete` | None differs, but a copy was down or behind, or updates during its scan took over an eighth of `indexing.buffer_limit_mb`. |
| `minority_differs` | A majority of the voters, and at least two copies, agree. Each other copy is quarantined: it closes, leaves its group, is deleted, and is copied again. |
| `no_majority` | Nothing is deleted, all copies keep serving, and health is yellow. Drain the node whose copy is wrong, or restore the index. |

After the last three, the comparison is repeated once every copy is reachable, after 30 s or 20 times its duration.
Postings, and columns that no update has changed, are covered by checksums only. A scan takes 1 to 2 µs of CPU for a listing of 340 bytes.

## Failed nodes and disks

| State | Meaning |
|---|---|
| `active` | Hosts replicas. `reachable` says whether it answered the last poll and can itself connect to the controller. |
| `draining` | Its replicas are moving away. An emptied shard stays for 30 s to answer retried writes. |
| `lost` | Unreachable, or unable to write to its disk, for `cluster.repair_delay`. Its replicas are being replaced. It may still return. |
| `superseded` | A node with the same name came back on another disk, or a recovery expelled it. |

A node that is lost, superseded, or drained and stopped leaves the map once it hosts nothing.

A [damaged replica](replication.md#disk-faults) is repaired by itself, and the others on its node keep running.
A node whose disk is empty or rolled back, or whose identity files are damaged, needs no operator step. It rejoins under a new id,
and gets new replicas by copying. Its old data moves to `quarantine/` in the data directory, and is
deleted once every replica of the old id has been replaced, unless a recovery expelled that id.
A read error on the membership file or an epoch file may be transient, so it stops the start with an error that names the file.

To detect a rollback, each node stores a new disk epoch every second and tells it to the nodes that
share a group with it. At start it opens a replica only after a majority of that group has checked
the disk against what it remembers. It also asks its former peers, until each has answered.

| Case | Outcome |
|---|---|
| The disk is restored from a copy taken in the last second before a crash | The epochs do not show it, but the log is behind its record in shared memory, or has none. Only a log with the missing entries is elected. If none is left, [recover](../../docs/operations/recovery.md). |
| Every peer that remembers the newer epoch is down or was rolled back too | The record of each log in shared memory is ahead or missing, so the node votes only as `VoterSurvey` allows. The rollback is detected when a peer returns. |
| Only some files are rolled back, and the epoch files are not | The epoch files record how far each log reached. A replica whose log is shorter is replaced. |
| Replicas differ because an undetected rollback let a node vote twice | A replica stops, logs `hold different entries`, and keeps its files. Stop the nodes whose data is to be dropped, and [recover](../../docs/operations/recovery.md). |
| A replica's log is damaged, and its group has no majority without it | The files stay, and the node logs the error every 2 s. |
| A majority of a group's disks is lost | The group stays unavailable until it is [recovered](../../docs/operations/recovery.md). Until then its index cannot be deleted, because the old nodes may still serve behind a cut. |
