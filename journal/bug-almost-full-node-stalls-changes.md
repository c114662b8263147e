# A node with almost no disk space failed writes and stalled voter changes

**Found by** the long `LastingFaultTest`, with the seeds 19358 and 19608.

| How it showed | Cause | State |
|---|---|---|
| Writes got 503 although most voters had space | A leader without its reserve refused them until its next timer began the handover | Fixed: it answers `NOT_LEADER`, which is retried |
| A shard lacked a copy for minutes, with no substitute | Its joiner installed one checkpoint after another but received no entries, which counted as progress | Fixed: the change is abandoned after 10 s without the reserve |
| The retries never end, and a drain that needs a move into that shard waits | The layout does not consider free space | Open, not tried. Free the space or drain that node too. |

With seed 20008, 20 of 112 cases with a full disk fail, all of them drains. An earlier build without these fixes failed 13.

**Cost.** One more flag in each replica's report.

**Test.** `LastingFaultTest.writesSucceedWhileALeaderLosesItsDiskReserve` and `AlmostFullJoinerScenarioTest`, whose `layoutAvoidsTheJoiner` is expected to fail.
