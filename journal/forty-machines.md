# The run on 40 machines

## Question

Does the 40-node layout hold its rate over a network, also while one machine is killed and one is paused, and what do added machines gain?
The test is the [rehearsed](quarter-size.md) quarter of the target: 40 machines of 8 cores, 500M listings, 37,500 searches and 75,000 updates a second.

One machine cannot answer: the three copies take 660 GB, and the traffic about 200 cores. The rehearsals had either full shards or 13 of them, never both.
So the cost of the first wave's weaker threshold, and the slowest of 39 full nodes, are unknown. Three small machines and two generators check the scripts first.

## Result

One run each, with 75,000 updates a second. No write failed, no checked answer was wrong, and the index then passed the comparison with the naive model.

| Searches offered a second | Seconds | Served | Search / write p99, ms |
|---|---|---|---|
| 25,000 | 15 | 24,972 | 188 / 169 |
| 37,500 | 15 | 33,761 | 362 / 223 |
| 37,500, one machine killed and one paused | 360 | 25,838 | 1,778 / 868 |
| 20,000, likewise | 150 | 19,958 | 257 / 453 |

In the second row, the network's own p99 was 39 ms on the median machine. A search took 6.1 ms of CPU, 4.6 of it on the shards. The gain of added machines is unmeasured.
