# Id location

## Problem

Clients choose ids, and an index has several generations. A write for an id must reach the one partition that holds it, and a new id must end up in exactly one partition, also when two clients create it during a rollover (I9). Nearly every write is an update of an existing id, so the cost of finding it must not grow with the number of generations.

## Options

| Option | Cost of an update | Why not |
|---|---|---|
| Generation encoded in the id | None | Clients choose their ids. |
| A cluster-wide directory from id to generation | A second replicated write for each create, and a lookup for each update | Two logs must agree about one id, and the directory is as large as the id tables. |
| Ask every generation in parallel, then write | Two rounds | The answer from an unsealed partition can be out of date when the write arrives. |
| Send the write to the oldest generation, and let the log pass it on | One round for each shard that holds generations of the slot | Chosen. |

The chosen rule needs no lock and no extra state. A sealed partition's ids never grow, so "sealed, and not here" is true for good once it is quorum-applied. Racing creates meet in the log of the first unsealed partition, on one side or the other of its `Seal`.

## Making it cost one lookup

The planner keeps a slot's generations on one shard, so the walk happens inside one log entry. Probing each sealed partition in turn would still cost one hash lookup for each generation. Because an id is in at most one partition, the order of the probes does not matter: the engine has one id table for the shard, and `findPartition` answers in one lookup. Only a new id walks the chain, and that reads the partition table, not the id table. An index that has never rolled over skips the lookup.

## Measurements

The same 500,000 listings in three single-node clusters, each sharing 4 cores with the load generator. Server CPU for one operation, at 2,000 searches or 100,000 price updates a second, in three alternating rounds of 5 s:

| Generations | Partitions a generation | Search, µs | Price update, µs |
|---|---|---|---|
| 1 | 256 | 538, 343, 469 | 11, 11, 10 |
| 8 | 256 | 433, 464, 461 | 9, 8, 8 |
| 1 | 4 | 410, 331, 402 | 8, 7, 7 |

By medians, 8 generations cost 0.98 and 0.73 times one generation, within the target of 1.2. But 256 partitions cost 1.17 and 1.57 times 4 partitions, against a target of 1.1. The cause was not found. The first row is suspect, since the second has eight times its partitions and is cheaper, and an earlier round of the same clusters gave 415, 449 and 416 µs a search and 9, 9 and 8 µs an update. Each cluster was loaded once, so a difference in segment layout would show in every round. Against the second row, 256 partitions cost about 1.15 times 4.

## Left out

A filter over a sealed partition's ids, cached at coordinators, would let a write skip a generation on another shard. It was not built: generations of a slot are apart only between the moves that carry them to a new shard.
