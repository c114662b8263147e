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

## Left out

A filter over a sealed partition's ids, cached at coordinators, would let a write skip a generation on another shard. It was not built: generations of a slot are apart only between the moves that carry them to a new shard.
