# Power loss on separate machines

## Question

Is an acknowledged write on disk? Delta checkpoints, finalization and the present log are newer than the last test on real disks. A killed process keeps
its page cache, and `FaultyDisk` models only the calls that it intercepts, so one machine cannot answer. Four nodes are the fewest on which a move changes machines.
