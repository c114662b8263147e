# Copying large files beside searches

## Set-up

Six virtual machines of 4 cores, 16 GB and a 4 GB heap, which leaves 11.5 GB of page cache. Three held a partition of 11.6M
listings (10.9 to 11.2 GB). The other three held a second index of 5.7 GB, and were the target. Each index took 300 searches a
second; the partition took 2,000 writes a second and the other index 200. `fincore` gave the resident bytes. Each row is one run.

| Build | Copy and load | Catch-up | Fence | The other index in memory, before and after the copy |
|---|---|---|---|---|
| 426f79ae: one replica downloads, then the others download from it | 295 s | 61 s, without traffic | 40 ms | 5.4 GB, then 0.6 to 1.1 |
| 283a9c42: shared chunks; pages released, except the last 64 MB of each file | 109 s | 74 s | 40 ms | 3.6 to 4.3 GB, then 2.8 to 3.7 |
| fd4e7af4: the last 64 MB of the whole download; segments preloaded | 117 s | 114 s | 29 ms | 5.55 to 5.64 GB, then the same |
| The same, moving back | 121 s | 93 s | 28 ms | |

The traffic of the first and third runs ended before their cutovers.

## Speed

The copy ran at 50 MB/s. We blamed the 768 KB in flight, which was a wrong guess. A TCP test on the same machines gave:

| In flight on each link | One link, MB/s | Three links of one sender, MB/s | Round trip on those links, ms |
|---|---|---|---|
| Nothing | | | 2 |
| 256 KB | | 105 | 5 |
| 768 KB | 75 | 150 | 8 to 12 |
| 6 MB | 74 | | 14 |

A link carries half of what a node can send, and a fourth, idle link kept its 2 ms.

| Option | Outcome |
|---|---|
| Every replica downloads from the source | Nine copies of 9 GB would take the source 9 minutes. |
| One downloads, and then serves the others | The first row above. |
| A chain, in which each replica passes on what it has stored (20e1eb5e) | Built, and replaced before a run: it is as slow as its slowest link, and each caller has to choose an order. |
| Each chunk is read from the source by one replica, chosen by rendezvous hashing, and by the others from that one | Chosen. Three replicas got 105 MB/s each, and nine got 125 to 155. |

The source introduces the replicas to each other in its replies, so moves and checkpoint copies need no code for it. A relay checks
each chunk against the source's checksum before passing it on.

## The page cache

Source files are mapped for random access, and Linux keeps no recency for such pages. Any stream through the cache therefore evicts them
first, however often searches read them. Downloads, uploads and checksum passes now release their pages when under 8% of memory
is free. Mapped pages are exempt, so the source's hard links need no special case. The checksum pass of an import keeps the
inverted index in memory, because it is about to be searched.

The first version kept the last 64 MB of each file for the relays. The partition had 115 source files of 53 MB, so it released almost nothing.

The runs also showed 1,400 major faults a second with 5 GB free. The merges after the load had evicted the sources and then freed their
inputs, and searches read the sources back 4 KB at a time. `SegmentPreloader` now does that sequentially.

## The cutover

| Clients connected to | Slowest request within 10 s of the cutover | Usual slowest of a second |
|---|---|---|
| The target's nodes (fourth run) | 107 ms | 30 to 80 ms |
| All nodes (second run, and the other index in the fourth) | 465 and 362 ms | The same |

**The second row misses the limit of 100 ms more than usual.** It comes from the machines of the source, for 6 to 24 s after they delete the
partition, while they are idle and have no long safepoint. Their hypervisor takes back freed memory, and the guest's network stops meanwhile.
A TCP echo with no Kavra Search involved confirmed it:

| Freeing 2 GB of page cache by | Stalls |
|---|---|
| `unlink` | Three, of 65 to 137 ms |
| `posix_fadvise` | Two, of 125 ms |
| Truncating 100 MB a second | Nine, of 54 to 122 ms |

Pacing the deletion would make it worse, so that was not built.

## The catch-up

The catch-up read each changed document's old source on the target's writer thread, one page fault at a time: 3,500 a second when the
sources are not in memory. It now [reads a batch's pages together](source-reads.md#other-readers). Sending column updates as such was not built.
