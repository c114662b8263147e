# A bulk load on uneven machines

## Problem

[On 40 machines](forty-machines-with-frames.md) a load of 38M listings a shard took 563 s, with 44% of the cores idle. The nodes' samples show why.

- One shard had two copies on machines that lost 2.6 of their 8 cores on average, and at times 5. Their writer threads were busy for 87 to 91% of the time, and got 0.45 of a core.
  A host steals from each virtual CPU, so a serial step runs at that CPU's share while other CPUs are idle.
- Every request had listings of every shard, so all shards ran at the speed of that one.
- The buffers of those nodes grew to 2M listings, because two threads of low priority flushed them.

| CPU for one copy of a listing, µs | Writer | Its helpers | Flushes and merges | Coordinating | Log | Transport | Tunnel |
|---|---|---|---|---|---|---|---|
| Mean of the 40 machines | 6.3 | 10.4 | 20 | 2.3 | 1.5 | 1.8 | 6.6 |

A profile of one node has no dominant part: parsing takes 2.6 µs, analysis 2.5, term ids and buffered postings 3.3, writing postings 4.4 and compressing sources 2.

## Options

| Option | Outcome |
|---|---|
| The client sends each shard's listings to its leader (`--load-by-shard`) | Built. No shard waits for another, and a slow follower coordinates nothing. An entry has thousands of listings, where the 40 machines had 400, so the pipeline within an entry stays full for longer. |
| Four threads prepare documents, and flushes use all but two cores | Built. The longest serial stage, which gives tokens their ids, takes 3.3 µs here, and took 4.8 on the machines below. |
| The pacer of a flush asks for the heap's limits only in a burst of writes | Built. It asked at every step, for 1.1 µs a listing. |
| No sleeping merges, and a checkpoint for each GiB of log, while nothing searches | Built. Checkpoints wrote the full buffer, for 1.1 µs a listing, which fell below 0.4. A crash in a load replays more. |
| Chunks of 262,144 documents in place of 131,072 | Built. Flushes and merges fell from 11.6 to 10.6 µs, in one run each, between which the source format changed too. |
| The synthetic warm-up waits until no node loads or merges | Built. Its searches reach every shard, so the first shard to finish would have had the others paced. On 5 busy cores, 6 nodes merged for 122 s beside it, and 3 nodes for 23 s without it. |
| A pause for a full buffer does not end the load | Built. After 6 s a slow node would have started the final merge, and repeated it later. That was read in the code. |
| The leader analyzes, and logs tokens | Rejected. It saves 5 µs on a follower, and about doubles the bytes, which cost 6.6 µs in the tunnel. |
| Load one copy, and add the others by download | Rejected. The slowest single machine is slower than the slowest shard's second copy. |
| Acknowledge once the leader has applied | Rejected. It breaks the read barrier, and the slow copies must still finish before they serve. |
| Followers copy the leader's segments | Not built. It alone would cut a follower's CPU to a fraction, but replicas would have to share their merges. |

A client that does not route still waits for the slowest shard. Only a reply that comes before the write is applied would change that.

## Results

**Full size (9ba61758), one run.** 2 billion listings took 470 s, with 95% stored after 308 s, and their merges took another 240 s. The tail was three shards at 70,000 to 80,000 listings a second, whose leaders were idle.
Three followers fell 10 to 20M listings behind and downloaded checkpoints, and one of them stayed at 19.6M for 3 minutes. One voter was removed during the load and joined again. That follower had lost 3 cores, and its download took 267 s. The voter was replaced because its checkpoint did not fit beside its old files. [The run](full-size-with-frames.md) has the phases.

**Twelve nodes of 2 cores, two of them stopped for half of the time.** 1.2M listings in three copies were loaded without routing, beside one search a second, in three alternating runs with a new seed each.

| | Release 0.5.0 | 722f1654 |
|---|---|---|
| Load, s | 16; 16; 11 | 19; 10; 12 |
| Its server CPU, s | 253; 264; 190 | 255; 157; 169 |
| Load and merges, s | 35.6; 58.9; 11.6 | 76.7; 10.9; 12.9 |

The ranges overlap, so this shows no gain, and the target of a third is not met. The load is too small: three runs waited for no merge, and the JVMs were cold. The host withheld CPU in the first pair.
The new build's wait of 56 s for merges is unexplained. That run used 940 s more CPU than its other two, so the synthetic warm-up may have started before the last merges and had them paced.

**Three machines of 8 cores, one shard, one generator.** Routing by shard first made this load slower: 90,000 listings a second in 428913ea, against 132,000 in 951f3baa without routing, in one run each.
The leader was 37% idle, and its writer was busy for 84% of the time. An entry of 1,250 listings took 11.4 ms, of which 4.8 µs a listing was the serial term stage and about 4.5 ms filled and drained the pipeline.
Since 60bd8137 an entry of a load holds 3,400 to 5,000 listings, with four entries in flight. That was not timed on those machines.

**Bytes written** were 1.6 to 2.1 times the size of the data directory, log included, in three loads of one node.

**Next.** Trace the tail at full size. On healthy machines the term stage is the limit. Split it by field, or prepare the next entry while the last one is applied.

**A wrong set-up.** The first comparison slowed two of three nodes of 8 cores with a busy process on each core. 4M listings took 137 s, 146 s and over 160 s in 0.5.0, and 103 to 116 s in 4c21789a.
In a container such a process leaves a thread of low priority a tenth of its core, not half, so that measured the two flush threads, and no merge ended in time.
It showed that limit, and `--load-slow-nodes` now stops a node for half of the time.

**The term stage is a small part.** In a later profile of one node with entries of several thousand listings, it took 7% of the load's CPU time, and the writer's own serial work 11%, before the final merges.
So they bind only from about nine busy cores on, and the full-size nodes used 5.4 of their 8 for 46 µs a copy. Splitting the stage by field could gain at most a quarter there, and was not built.

**A slow follower sets the end of the load in any case.** At full size it stored the log ahead of applying only until about 8 of its 24 GB were used, because `hasSpaceForUnappliedEntries` keeps 16 GiB free. Its shard then ran at its speed.
A smaller reserve would end the acknowledgements sooner, but not that copy's work, on disks that had 0.6 GB free at their fullest. Only replacing the voter, or copying the leader's segments, would shorten that tail.
