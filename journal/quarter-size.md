# A quarter of the target on separate machines

## Question

Does the 40-node layout hold its rate over a network? The test is a quarter in every dimension: 40 machines of 8 cores, 32 GB of memory and 32 GiB of disk,
with 500M listings, 37,500 searches and 75,000 updates a second. Each node then holds 38M listings, serves 12,500 sub-requests a second, and sends as many.

A rehearsal must first show whether that share fits the disk, how long it takes to load, what the network costs at that rate of packets, and how many generators are needed.
Loopback has no such cost. Six nodes are the fewest with two shards, and so with searches that must cross the network.
