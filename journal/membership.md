# Membership and disk epochs

## Problem

Raft assumes that a member remembers its votes and its log. A node that returns with an empty,
restored or corrupt disk breaks that, and two such votes can elect a leader that lacks acknowledged
writes (I11). The check cannot go through the controller: after a full restart there is none until
the metadata voters have passed the same check.

## Identity

| Option | Outcome |
|---|---|
| The node's name is its Raft id, and a damaged replica is marked as recovering | Rejected without building. Every group would need a state in which a voter may not vote, and the mark would live on the disk that was lost. |
| A random id, created with the data directory | Chosen. An empty disk is a new member by construction. Rollback and corruption reduce to the same case: set the directory aside and take a new id. |

The controller then has one repair, "replace a voter", for dead, drained, emptied, rolled-back and
corrupt nodes. The price is that one corrupt replica makes the node copy all of them again.

The transport delivers a message only to the id that it names. Without that, the new member at the
old address would answer for both ids and count twice.

## Detecting a rollback

The starting design was one stored (counter, nonce) pair, which the node shows to its peers before
advancing it. Working through restarts showed two gaps:

1. The node has to wait for a majority of *every* group before it may advance the pair. One group
   without a majority would keep all its other replicas closed.
2. If it advances anyway and restarts, the evidence is gone. A peer that was down remembers
   (100, x), sees (120, y), and cannot tell a later start from a restored copy.

So the disk stores a history: the last epoch of each of its last 32 starts, with a nonce for each
start. A peer answers an announcement with the epoch that it remembers, and the node checks that it
is in the history. The peer replaces its memory only after that check. The test is then independent
of order and time: each group opens as soon as its own majority has answered, and a late peer still
exposes a rollback. `MembershipScenarioTest` runs a restored disk alone for 20 s and restarts it
before it meets a peer.

The epoch is written every second. Write-and-rename costs two fsyncs and a commit of the file system's
journal, which 160 processes on one disk would do 160 times a second. Two fixed-size files written in
turn with `fdatasync` avoid the journal, and work on a full disk. The file thread uses 0.06% of a core.

A rolled-back node can be vouched for by a voter that joined after the copy was taken, since that
voter remembers nothing. The simulation found this (seed 4924). The newcomer has copied everything
committed, and the older peers expose the rollback when they are reachable again, so it stays.

## Former peers

In seed 77100237 a node with a rolled-back disk was cut off for 0.6 s as it started, so its first announcements timed
out. A change of the replica count then removed it from all its groups. With no peers left it asked nobody again. Three seconds
later it was made a founder of two new shards. One fellow founder had never met it and confirmed it. The others remembered the
newer epoch and were reachable, but their old timeouts counted as "down", so it opened both logs.

Those shards had lost nothing, which made it look like a false alarm. It is not, for two reasons. The same stale timeout would
open a group that was created between the copy and the crash, in which the node has voted. And the evidence stays on the peers: whenever
one shares a group with the node again, the node gives up its id and every replica that it has gained since, perhaps a shard's only copy.

| Option | Verdict |
|---|---|
| Exempt new groups in the checker | Hides both effects. |
| Take a new id when the last replica is deleted | Does not cover a node that is given a new group before it loses the last old one. |
| Ask every node of the map at each start | 160 connections for each start. |
| Ask, each second, every node whose epoch this disk stores and that has not confirmed this start | Chosen. That list is already durable, so a restart does not forget it. A timeout is also forgotten when its node becomes a peer again. |

With that the seed's node gave up its id at 39.6 s. `rollbackIsDetectedAfterTheNodeHasLeftAllItsGroups` fails without it.

The checker kept its rule, and became stricter in three ways. A rollback must be detected by the end of the run. A damaged log is watched in
every group of the map, where it was watched only in groups whose configuration some replica had read since the checker was attached. And
a stopped replica is excused only by a full disk or by damage to its own checkpoint, where any disk loss on its node did.

## A case that stays

| Case | Why |
|---|---|
| An expelled majority is only cut off | It cannot tell the cut from the death of the minority, which it must survive. A lease held by the minority would end that guarantee. `kavra recover` lists the nodes and asks for confirmation. |

## Polling

The first plan had heartbeats from nodes to the controller, and a separate push of map updates. It was
replaced before it was built by one poll from the controller, which carries updates out and the report
back. A node then needs to find the controller only to join. Health can also poll on demand, so it is
never green because of a report from before a kill.

Silence is counted in the controller's poll intervals and not read from a clock. A controller that is
paused for longer than the repair delay would otherwise declare every node lost.

## Mistakes

| What went wrong | How it was found | Fix |
|---|---|---|
| A build with a changed file format looked like corruption on all three nodes. All three set their data aside at once, and no cluster was left to rejoin. | A restart during development | A node gives up its id for corruption only while every group has a majority of peers that run all their replicas. |
| A voter change and its reversal raced. A retried addition landed after the reversal, and the controller deleted a replica that was voting. | Simulation | Changes are numbered, and the first proposal for a number in the group's log wins. |
| A node that was removed from a shard and added again within 50 ms deleted its replica after it was a voter again. | Simulation | Deletion closes the replica, confirms the latest map, and only then deletes. |
| A generation started retiring because the counts of empty partitions added up to the slot count. One moving partition had been counted on both shards. It could neither retire nor move, so two shards never drained. | Simulation, seed 1874 | Reports list slots. Being sealed and empty is permanent, so sets from different times can be combined. |
