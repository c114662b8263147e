# Making growth cheap

## Problem

Growing from 12 to 48 machines with 40M listings took 11 minutes: 192 moves of 122 MB, eight at a time, 25 s each.
Each move verified and read its whole source shard, and then warmed its target for up to 10 s.

## Changes

| Change | Why | Gain by itself |
|---|---|---|
| Moves start in batches that share one pass. The permutation has an output range for each partition, so one sort of a term's postings also splits them. | Reading the shard was half of an export, even for ten partitions of 64. | 48 passes over a shard became about six |
| Selecting postings through a 64-bit mask, and renumbering in a second loop | The lookup of new numbers was 21% of an export. | Not measured |
| Sources are copied in file order | The new order is random in the old files. | Not measured |
| Later partitions get a shorter warm-up, and an import builds the column indexes that its shard uses | Only the first partition meets cold code. | Not measured |
| A drop clears 64 documents at a time | It read every row of the shard on the writer thread. | Now 1.4 to 3.4 ms for a shard of 1.5M, once compiled |
| The source sends an export to one replica, one export at a time, with 768 KB in flight. That replica passes it on. | See below. | 1 GB reached three replicas in 40 s before, and in about 24 s after (another run, with smaller partitions) |

## What the runs showed

**One machine, 3 to 12 nodes.** Batches of eight partitions each went to one target, so the three new shards
warmed up one after another, with a stall of 10 s each. A batch now has up to 24 partitions, in slot order.

**3 to 12 machines, one source of 12M short listings in 16 partitions: 3.3 minutes.** Three mistakes showed.

- A batch was a sixth of what the shard still owned, so batches shrank to one partition, each with its own pass.
- Two batches started within the 100 ms in which a pass collects its moves. They shared it, and so no copy overlapped an export.
- Twelve downloads kept 48 MB in flight on the leader's link. Search p99 was 26 ms during the export, and 145 to 180 ms during the copy.

**12 to 48 machines of 4 cores, 40M listings with a tenth of their descriptions, 3,000 searches and 6,000 updates a second (551eadf).**
141 of 192 moves ended in 200 s, when the machines had to be given back. No answer was wrong. The traffic started at
the end of the load, with 20 unordered segments a shard and the first statistics build running. The cluster was
overloaded before it grew, so the run says nothing about the latency of moves: search p99 was 231 to 253 ms before
them and 58 to 196 ms during them, with one window of 933 ms.

The first export took 60 to 110 s, because exports slept while searches queued, as merges do. That was a wrong
guess: an overloaded cluster is the one that needs its moves most. Exports, and merges in a shard of seven segments or more, no
longer sleep. The run was not repeated.

**27 processes on one saturated machine.** Write p99 rose to 200 to 500 ms in single windows, also after the last
move. We suspected the disk, but a probe's fsync rarely took over 40 ms. Young collections waited up to 830 ms for
their safepoint, in 20 of 22 cases for a starved low-priority search thread.

## The page cache

A written page starts on the kernel's inactive list, and a second read promotes it. Three downloads of each export
therefore made it compete with the searched data. An export is now read once, and when under 8% of memory is free its
pages are dropped after each 8 MB that is synced or sent. Dropping them always would make every copy read the disk.
[file-copies.md](file-copies.md) has the measurement, and what replaced the relay through one replica.

## Not built

Splitting a shard in place when source and target share a node. Growth by whole groups of three never has that case.

## An earlier measurement

Version 0.1.0 moved a partition of 10.45M listings (10.6 GB, one copy) between two nodes of one machine in 68 s, under 300
searches and 2,000 writes a second. The fence lasted 27 ms, and the slowest search and write near the cutover took 117 and 164 ms.
