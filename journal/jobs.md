# By-query jobs and live reindexing

**Problem.** `_delete_by_query` was a loop in the REST layer that ended with its node. Pipelines also need `_update_by_query` and `_reindex`. A script such as
`stock++` is not idempotent, so neither the client nor another node can simply repeat such a job. [The internals](../docs/internals/jobs.md) describe what was built.

## Exactly once

Only the last option was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Store only the cursor | The writes after it apply twice. |
| Store each batch's ids and `_seq_no`s before a conditional write | Never twice. But after a resume a conflict means either "applied" or "another client wrote", so a document is skipped silently or reported falsely. It also pushes about 20 KB to every node for each batch. |
| Resolve that conflict by comparing the document with the script's result | Reads every source, and takes another client's equal increment for its own. |
| Hand the write sessions to the next node | Sessions stay behind in a move, and the next node does not know where a redirected write went. |
| **Receipts on the shard, pruned by the checkpoint's cursor** | Exact counts too, and one small metadata entry a second. It costs a tag on each write, a shard command, and a component of `Activate`. |

An ended job leaves a marker on each shard, and a shard refuses a job that it does not list. Dropping the entry and admitting unknown jobs would let a paused node
wake after the end and run its batch again.

A job whose client waits registers only after a second, so that a small deletion still needs no controller. Once it has sent its registration it never continues
without it, since a delayed copy of that request could start a second run.

## Following a source

| Option | Verdict |
|---|---|
| Coordinators write to both indices | Two writes to one id can apply in different orders, and a script needs the document to be copied first. |
| Read the shards' logs | They hold operations and not results, are truncated, and do not follow moves. |
| Keep changed ids on each shard, as a move does | Unbounded heap while the job is throttled or lost. |
| **Scan `_seq_no`s and tombstones** | No state on the shards. Each round reads every document number, which is unmeasured on a large shard. |

- Tombstones expire after 10 minutes. A check of elapsed time would depend on clocks, so the job compares counts under the fence, and sweeps if they differ.
- The scan can see a committed write that a GET on another replica does not see yet. The job would then pass it without copying it. So each round logs a command on the source's shards between the two reads.
- An index setting as the fence would have entered snapshots, and a write block would have failed clients with 403. The fence is a state of the job, under which coordinators hold writes.
- **A wrong guess:** changes were first copied as batch writes. Beside the main job on contended cores, the pacer allowed from 130 to about 2,700 documents a second, and the source took 2,000 updates. They are now ordinary writes, one request at a time.

## Tests

Each of five simulated scenarios passed 80 seeds. `JobFaultIT` passed on three processes, with 9,400 checked searches. `_reindex` also copied a small index from OpenSearch 3.5.

| Deliberate bug | Caught by |
|---|---|
| Shards keep no receipts | 14 of 15 cases of `JobScenarioTest` |
| A move drops them | `receiptsFollowTheirPartitionsAndSurviveARestart` |
| Coordinators ignore the fence | 7 of 12 cases of `LiveReindexScenarioTest` |
| No command between the scan and the GETs | **None** of those 12. It needs a scripted scenario. |

## Speed

Three nodes on six cores, with three copies of 300,000 listings. Other work kept the 32-core machine at a load average of 45 to 80, so these figures are rough.
Alone, `_reindex` copied 6,000 documents a second (one run), and a numeric script updated 8,500, 20,400 and 18,600. One batch is in flight at a time.

Beside 1,000 searches and 2,000 updates a second, in three alternating rounds of 20 s. Each latency is the median of four 5-second windows' p99, in ms.

| Job | Documents a second | Search p99 | Write p99 |
|---|---|---|---|
| None | | 16, 42, 25 | 37, 70, 52 |
| `_update_by_query` on a second index | 9,200, 800, 15,000 | 45, 43, 21 | 73, 62, 35 |
| Live reindex of the searched index, with paced changes | 100, 600, 2,100 | 42, 45, 15 | 62, 72, 28 |

No request failed and no answer was wrong. The rounds differ more than the rows do, so this shows neither that a job keeps the p99 nor that it harms it.

With changes as ordinary writes, one live reindex copied 4,100 documents a second alone, and then finished under that traffic. It followed about 2,000 changes a second.
The swap came 0.48 s after the fence. The slowest write took 647 ms and the slowest search 241 ms, no request failed, and the benchmark's checks found no wrong answer.

## Catching up with a busy source: an attempt that was not kept

A request of changes holds 96 KB, or about 76 listings, and one is in flight. Each change is also indexed whole, although most change only a number.
The attempt ran up to 16 batches at a time, doubling their number while a round took over half of the time that it covered. It also read the destination's copy,
and sent a difference of only columns as a partial update.

It passed 12 seeds of each simulated fault scenario, and `JobsIT`. It failed its own scenario, as the existing code does: with 25 changes of 100 KB a second, batches of 5
and 15 to 20 ms for each message, the job did not end in 120 simulated seconds. The cause is unknown; the limit of 2 s on the last round is a suspect. Its rate on real nodes is unmeasured.

## Kafka Connect

Kafka Connect 4.1.2 wrote to one node with Aiven's sink 3.1.1 and 4.2.0, in one run each, and every document was compared. Both passed 11 of 12 scenarios: inserts, upserts, deletes,
schemas, generated ids, an alias, malformed records and late fractions. A schema with `bytes` fails, because the field type `binary` gets 400. No run had faults.
Sink 4.2.0 was compiled against AWS SDK 2.59.7 instead of 2.61.7.
