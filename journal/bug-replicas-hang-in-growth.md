# Two replicas stopped answering during growth to 160 processes

**Found by** the project's own records.

**How it showed.** In [one run](growth.md#stand-in), searches of one shard waited for their whole timeout, so the naive model never ran.

**Cause.** Probably the deadlock in class initialization that 60c21152 removed. That run left no thread dump.

**Repetition.** One run of c1d594a0 on one machine of 32 cores, which other work shared:

    bin/kavra bench stand-in-local --final-nodes 160 --seed 1

During the growth, a script killed two nodes and paused two, each for 10 s. It also sent searches, and would have taken thread dumps
of every node if one had waited for 20 s.

| | |
|---|---|
| From 40 nodes to 160 in balance | 258 s, 380 moves |
| Failed simple searches and writes | 0 |
| Expensive searches | 127 got 429, one lost its connection, and none timed out |
| The script's 1,314 searches | All answered, the slowest in 0.4 s |
| Naive model | No wrong answer |
| Search and write p99 | 119 and 137 ms, so the command exited with 3 |

The hang did not recur. The original run had 20M listings and ten times the traffic.

**Test.** `ClassInitializationTest`.
