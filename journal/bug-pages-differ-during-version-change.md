# Nodes scored differently while a statistics version was distributed

**Found by.** The project's own records.

**Symptom.** While a new version travelled, successive pages from different nodes could repeat or skip a hit.

**Cause.** Each node used a version as soon as it arrived, and the builder sends up to 24 MB to four nodes at a time.

**Fix.** While an older version serves, the builder first stages the new one on all reachable nodes, and then announces it. Nodes now differ for one message delay. The cost is a second version in memory, and up to 15 s of delay for each node that does not answer.

## Pages on either side of the change

Staging left those with different scores, even from one node and with no write between them. That case is likely rather than rare, because the first page after a load is the search that requests the new version.

| Option | Verdict |
|---|---|
| Keep the previous version, and let later pages name it | `from` and `search_after` carry no such name, so no existing client would gain. A client that can change its requests is better served by a view that also pins the documents. |
| Each query keeps its statistics until it has been idle | A popular query is never idle, and nodes would have to share that state. |
| Count exactly whenever a version is due | A busy index would pay the extra round for up to two minutes of every cycle. |
| **A version takes effect at the next write** | Chosen. |

After staging, the builder reads every shard's count of text changes, and sends it to all nodes as the `ActivationPoint`. No finished search has seen a later state. Every search reply already carries those counts, so a search that finds the point passed activates the version, and runs again with it. That costs one repeat of the searches in flight, for each version. The messages are new, so this starts with feature version 4.

Three more ways to change a score without a write turned up:

- A version that had missed the last few writes replaced exact counts. It now waits too, unless it describes exactly the current state.
- Such a version also kept old weights within 0.5%. It keeps none if searches may be counting exactly.
- A search of several indices that found one version misleading counted all its indices exactly, and its next page only that one.

On three node processes, 60,000 documents were changed and then paged by score with `search_after`, 100 hits at a time. Each cell is one run.

| Change before the first page | 0.3.0 | First attempt | Now |
|---|---|---|---|
| 1,500 new documents, three times | 100 hits repeated, each time | Exact | Exact |
| Every document rewritten | 31 of 3,277 skipped | 100 repeated | Exact |

The first attempt found the waiting version misleading, and still returned the scores of the older one.

## Two faults of the waiting version

An independent test on three node processes, with 60,000 documents, found both.

**A node that lacked it did not switch with the others.** A restarted node received only the version in use. Seconds after the next write it scored a hit 1.599, and the other nodes 1.506. That showed after one of six restarts; probably the searches of a node's warm-up had requested another version in the rest. A lost message has the same effect. A node that holds a waiting version now answers the periodic comparison with the activation point, and a node that lacks that version requests another. Sending the waiting version itself would save the build, but a comparison does not say who has it. The gap is now one comparison, one pause of the builder and one build.

**It waited for a write that had happened.** About 1,500 edits went to one shard, whose partition then moved away with no search in between. No remaining shard passed the point, and its presence suppressed every further build: the score stayed 1.712 instead of 1.893, in one of two runs. A node now drops the waiting version when a shard is emptied.

## Five cases that remained

The write may never come, so waiting trades accuracy for stability. The old version serves on only while the size is within 10% and there have been fewer changes than documents. Past that, a wrong ranking for ever is worse than one shifted page, and the new version takes effect at once. In most such cases searches count exactly from the first page, so nothing shifts: for any index under a million documents whose size has changed, and for one that was rewritten between two searches.

Scores could therefore still change without a write when a larger index has grown by 10%, an index was rewritten while it was searched, a shard was removed, or a node has just started. So could they if the last write to an index, and a page, fall within the one message delay of the activation point.

**Test.** `VersionSwitchTest`. `pagesWithNoWriteBetweenThemHaveTheSameStatistics` passes unchanged. `nodesAgreeWhileANewVersionIsTransferred` required the opposite, a switch with no write, and now writes once before it checks that all nodes have switched.

## Statistics as a function of the logged state

All five had one cause: something other than the state that a search read chose its statistics. That was the arrival of a message, the
completion of a build, or whether a search was the first on its node to find a version due.

Now two functions of the state (`CorpusState`) decide. The schedule assigns a version to it. That version's limits say whether it serves the
state, or the search counts exactly. A search guesses both from the previous search, and runs again if it was wrong.

**The schedule changes only for unread states.** The builder invalidates it on every node, and waits for their replies. Then it reads the shards' progress P,
and assigns the new version to the states after P. A search checks its node's schedule after its last shard has replied. If the schedule is
valid then, the invalidation comes later, so P includes every acknowledged write that the search saw, and its state keeps its version. Otherwise
the search waits while the node fetches the schedule. A node that has just started has none, and fetches it in the same way, with any version
that it lacks. That replaced the rebuild for a node that had missed a version. The one switch without a write is from exact counts to a version of
the same state, which has the same values.

Scored searches wait for about four round trips, once for each version. A node that does not reply ends the attempt after 250 ms; the builder then finds out in
the background who is only slow, and tries again without the rest.

| Option | Verdict |
|---|---|
| Each search asks the builder while its node holds a staged version | No invalidation message, but an extra round trip for as long as staging takes, which is up to minutes. |
| An activation point far enough in the future | No margin is safe against a message delay, and a quiet index never reaches it. |
| The version in each shard's log | Shards switch at different times, and one search needs one version. |
| Exact counts beyond 10% growth at any size | One rule, but a fast load would again make every search of a large index count its terms. |

### What cannot be had

**Stable, cheap and accurate at once.** Let the last write leave state S, for which no table exists yet. The first page either counts exactly, or
waits for a build, or uses an older table. If it uses the older table, stability makes every later search of S use it too. An index of a million
documents or more takes that last option until it has doubled, so after a rewrite or a smaller load it keeps its old weights until one more write.
Smaller indices count exactly.

**Stable and available across a network partition.** A node that cannot reach the builder cannot tell an unchanged schedule from a changed one. Either
it refuses searches, or no version changes while any node is unreachable, or its scores can differ. We chose the last.

**Test.** The five cases pass unchanged. `statisticsChangeOnlyAtAWrite` checks random growth, shrinkage and edits under delayed messages.

## A shard that is emptied between two pages

An emptied shard took its count of changes with it. A history in which it had just rewritten all its documents, and one in which it had changed none,
left the same readable state. A small index needs new statistics in the first, so it got them in the second. The target of a move also counted
the changes that it copied, so it could pass an activation point long after the writes.

| Option | Verdict |
|---|---|
| A count for each partition | It changes checkpoints, exports and every snapshot, and a retired partition still takes its count away. |
| The cluster map keeps the last count | A search follows a redirect before its map changes, and would see neither. |
| A sketch of the content in place of counts | Independent of history, but it needs a stored hash of each document. |
| **The last `Activate` carries the count, and the target reports it under the source's id** | Chosen. Searches already merge counts by their maximum, so reading both shards counts nothing twice. |

From feature version 4 on, a target no longer counts copied changes. A shard reports for at most 16 others. A count that no shard reports still ends
the version: past that bound, after a recovery, and when a shard's last partition retires, which has no message to carry it.

**Test.** `pagesAgreeIfAShardIsEmptiedBetweenThem` passes with its body unchanged; its fake move now carries the count, as
`MoveApplierTest.eachTextChangeIsCountedOnceAfterTheLastPartitionHasMoved` shows that a real one does.

The larger entries exposed a fault of `UpgradeScenarioTest`: Jimfs allocates a copy on the disk of its source, so the test's copies of log files filled a node's disk.
