# The run on 40 machines

## Question

Does the 40-node layout hold its rate over a network, also while one machine is killed and one is paused, and what do added machines gain?
The test is the [rehearsed](quarter-size.md) quarter of the target: 40 machines of 8 cores, 500M listings, 37,500 searches and 75,000 updates a second.

One machine cannot answer: the three copies take 660 GB, and the traffic about 200 cores. The rehearsals had either full shards or 13 of them, never both.
So the cost of the first wave's weaker threshold, and the slowest of 39 full nodes, are unknown. Three small machines and two generators check the scripts first.
