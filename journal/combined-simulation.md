# One simulation of all operations

## Problem

Jobs, live reindexes, snapshots and recoveries had separate random runs, and none had a differing copy. The bugs that lost data needed two of them at once.

## Design

`CombinedRun` draws 22 operations on one alias of five nodes, and writes through it between them. The high bits of a value number its write, and each job adds its own power of two, so one value shows both.
Copies differ by a tombstone that no request sees, so the other checks stay exact during a difference.

A second run of each seed adds `NetworkFaults`: cuts, losses, duplicates and delays during the writes after each operation, and during each restore and recovery. The operator's requests themselves are sent between the faults.

Adding the operations to `RandomRun` was rejected: its checkers assume one index whose history only grows, which a restore and a recovery end.

## Result

`CombinedSimulationTest` runs it with tiny retention limits, and with one fix removed.

| Removed fix | First failing seed | Violation |
|---|---|---|
| An attempt stops when the map has evicted its job | 0 | A job changed a document after its end. |
| A restored index gets a new term | 0 | The alias repeated a `_seq_no` and term. |
| A recovery cancels the tasks on a lost index | 38 | The alias lacked an acknowledged write. |

With network faults, 60 seeds passed. Without them and with every fix, 306 seeds showed no fault of the product. One failed because the run had removed its tombstones without a checkpoint, which it now writes.
