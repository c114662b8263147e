# The cutover protocol

## Problem

A move takes from seconds to minutes, and the partition takes writes all the while. At the end exactly one shard must own it and hold every acknowledged write (I10), whichever leader crashes at whichever step, and requests should wait at most 100 ms.

## How the data travels

| Option | Why or why not |
|---|---|
| Write to both shards during the move | Two logs must agree on the order and the outcome of conditional writes, and a failed forward is a lost write. |
| Send every document through the target's log | Simple, but it analyses all text again. |
| Send the files through the target's log | No replica could ever lack them. But 10 GB would be written twice on each replica, ahead of client writes in the same log. |
| Copy the files beside the log, then log `Import` and stream the changes | Chosen. |

## What the source remembers

A new leader must resume the catch-up, so the set of changed ids cannot live only on the old leader. Scanning the partition for high `_seq_no` values would need no state, but needs a pass over millions of rows on each resume. Instead every replica of the source records `id -> _seq_no` from `BeginMove` on, and checkpoints it. The partition's own `_seq_no` counter is the position in the stream, on both sides. The target therefore has no move state apart from the phase: a batch applies if it starts exactly at the target's counter, which also rejects every delayed or duplicate batch.

The first sketch had a separate change counter and an incoming-move record on the target. Both went when it became clear that `_seq_no` already is that counter.

## A driver without state

The source's leader chooses each step from the target's last quorum-applied answer, and after any failure asks the target again. There is no recovery code, because recovery is the normal path. One trap: a new leader that sees `Fence` in its own state does not know that it is quorum-applied. It appends `Fence` again and waits for that result before it sends `Activate`.

## A replica that lacks the files

The starting design let such a replica fetch the export from a peer and keep applying other partitions meanwhile. That needs a second, partial state of a replica: writes to the partition cannot be applied without the documents, so they would have to be buffered without bound. And peers cannot keep exports for ever, so a checkpoint copy is needed as a fallback anyway. The fallback is now the only mechanism: applying `Import` without the files makes the replica install a peer's checkpoint. It costs a copy of the whole shard for a replica that was down for more than 5 s of a copy.

This has a deadlock that the code must exclude: if no replica has the files, all wait for each other. Two rules prevent it. The target's leader appends `Import` only if it has the files itself and a majority of the current voters do. And a complete download is deleted only when a durable checkpoint has decided its move, because an `Import` from a deposed leader can arrive late.

## Bugs that the simulation found

- A move never ended when all voters of the target were replaced after `BeginMove` had logged their names (1 random seed in 900). Leader probes now ask the hosts in the cluster map too.

