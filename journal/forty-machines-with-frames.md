# 40 machines with live counts and frames

## Questions

1. Do the scripts in `benchmark/multi-host` work, and can one generator machine offer its share of the full load, which is 9,400 searches and 18,750 updates a second?
   Three servers and one generator answer that.
2. Does a shard of 38M listings get its co-occurrence file within 24 GB of disk? Three servers answer that too.
3. Do 40 machines of 8 cores with 500M listings sustain 37,500 searches and 75,000 updates a second within 50 ms, and where does the time go?
   One machine cannot answer, since the three copies take 660 GB, and a round waits for the slowest of 13 machines over a real network.

## The scripts and one generator

Release 0.5.0 on three servers with 2M listings. One generator offered 9,400 searches and 18,750 updates a second with 1.5 to 1.8 of its 8 cores.
Its sends were late by 10 to 27 ms at p99, and latency is counted from the intended time, so that delay is part of every figure below.

The hosts withheld 2.8 and 4.1 cores from two of the servers, whose nodes used only about 2 each. Most of that is probably the wait of an idle virtual CPU that was woken.
A traced search then took 28 ms in the middle half, of which the barrier of its query round was 12.5 and the execution 0.1.
