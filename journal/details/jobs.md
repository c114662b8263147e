# Jobs

As of release 0.5.0. [The manual](../../docs/README.md) has the summary.

The node that receives a [job](../../docs/reference/jobs.md) runs it. The cluster map stores its plan, owner, *attempt* number and last checkpoint.
If the owner is unreachable or has restarted, a node takes the next attempt, and the controller refuses the checkpoints of earlier ones.

| Class | Job |
|---|---|
| `JobService` | Starts jobs, and takes over those without a node |
| `JobAttempt`, `RetryPolicy` | Checkpoints, throttling and retries |
| `JobRegistration` | Adds a running job to the map |
| `QueryJob`, `LiveReindex` | The two kinds of work |
| `WriteSlice` | Runs a reindex script on at most 2 MB or 50 ms of a batch, off the executor of the timers |
| `JobWriter`, `JobTable` | Tagged writes, and the shard's record of them |
| `JobPlanner` | The controller's checks |

## Exactly once

1. An attempt logs `OpenJob` on each shard. From then on the shard refuses the writes of other attempts. A shard keeps only 256 jobs, so the map confirms the attempt before and after that.
2. A shard keeps a *receipt* for each write after the checkpoint, and answers a repeated write from it. Receipts are in its checkpoints, and `Activate` moves them with their partition.
3. `OpenJob` returns the receipts, so a resumed job also counts documents that no longer match.
4. Each write carries the checkpoint's cursor. The shard drops the receipts before it, and refuses writes there.

A job whose client waits does all this from its first write, and keeps its checkpoints in memory. After a second a timer registers the last one, if a controller answers.
At most 160 such jobs run in a cluster, so that a shard evicts no running job; further ones register first. Past 32 jobs on a node, or without room in the map, a job writes without tags until it can register at a checkpoint.

A checkpoint follows each second, and when the receipts fill the job's [share](../bug-task-receipts-unbounded.md). A task's searches are in the expensive class, and its writes are batch writes.

## Live reindexing

`ChangeFeed` scans the `_seq_no` of every document and tombstone for those past a position in each partition. The job then logs a command on each source shard,
so that any replica has what the scan saw, and copies the current state of those ids. These writes are ordinary ones, sent in small requests, with up to 2 MB in flight.

The fence is one entry of the metadata log, with the job's state and a new schema epoch of the source. Shards refuse the old epoch, and a coordinator with
the new one holds its writes. Under the fence the destination has every live document, so equal counts prove that it has no other. The swap needs the fence of the same attempt.
The registration likewise advances the epoch of the destination, whose other writes coordinators then refuse. Only coordinators know the primary term that the swap gives it.

## Tests

`JobScenarioTest` and `LiveReindexScenarioTest` run under simulated faults, where `AliasWorkload` checks every search. `JobLifetimeScenarioTest` scripts pauses and lost registrations. `JobSimulationTest` runs random jobs, faults and moves on classes that keep 3 results and 16 jobs.
`bin/test --long JobFaultIT` kills real nodes.
