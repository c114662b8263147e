# Recovery from a lost majority

With two of three disks emptied, the third held every write and nothing could use it.

## Continuing a group

| Option | Verdict |
|---|---|
| An offline tool that rewrites each survivor's files | Needs a stop of healthy nodes, and cannot compare the survivors' logs. |
| A new group id, seeded from a checkpoint | Fences the old members for free, but loses the log after the checkpoint, and other shards' logs name the old id. |
| Drop the lost voters from every survivor's configuration, and let Raft elect | Unsafe: survivors at different configurations can each become a majority. |
| Compare last log positions, and append a one-voter configuration to the best log | Chosen. It is a valid continuation of every survivor's log, and needs no new kind of record. |

## Fencing

The old majority can elect a leader with a higher term and overwrite the survivor. So every remaining node stores the
expelled ids before any log is forced, and its transport drops their messages. All silent nodes are expelled, not only the
lost voters: a silent node might hold a newer map of the old lineage under the same version numbers.

A restarted node opens a replica only after every other voter has answered or timed out. The survivor answers an expelled
node only after delivering the notice, so that node never opens one. A node that was paused for as long as a survey lasts
notices the gap in its clock, and handles no message until it has asked its peers. A majority that is only cut off cannot be
fenced without leases; the command says so.

## Repairing a shard

A lagging survivor may lack a schema, a rollover, a seal or a move. Repairing that by ordinary commands leaves a moment in
which an unsealed partition accepts ids that exist elsewhere. The repair is therefore part of the forced entries.

| Found | By | Fix |
|---|---|---|
| Session ids are log indexes, so a lost one can be given out again | Reading | Coordinators drop their sessions with a recovered shard. |
| The target of a move may have taken over before the source lost its fence | Reading | The source is fenced and asked to abort; the target's log decides. |
| A node whose join was lost too is not expelled, and spread its higher map version | Seeds 104 and 229 | Map versions and ids skip ahead in a recovery, and such a node gives up its identity. I had assumed that expelling the silent nodes made this unnecessary. |
| The only metadata replica left had just begun to join | Seed 81 | It is forced too, and takes the map from its node. |
| The planner removed an empty shard while the recovery waited for it | Seed 504 | It is skipped. |
| The planner removed a search replica of a shard without a majority, which could be its last copy | Seed 1256 | Such a shard keeps its search replicas. |
| A moving partition was left as it was, and so missed its seal: 7 ids twice | Seed 651 | It keeps only its phase. |
| A silent node that only the metadata log knew became a voter of the recovered group | Seed 163 | The plan is made again until the metadata group has a majority. |
| The survivor did not know a running member that had a newer map, and recovered without it | Seed 776 | A node fetches the map of an unknown peer that announces a newer one. |
| The survivor waited for a read index of the old leader, past the end of its log | Seed 1362 | It asks again. My first guess, starvation in the choice of a controller, was wrong. |
| A restarted survivor outside the metadata group had a stored map up to 30 s behind its shards | Seeds 536 and 744 | New schemas and generations are stored at once, and owners within about a second. |
| The only survivor was draining, so no index could be created | Seed 14 of `LostMajorityRun` | Drains are cancelled if no node is active. |

A shard that is ahead of every remaining copy of the map is [handled since](bug-k1-recover-drops-moved-partition.md).
