# 40 machines with live counts and frames

## Questions

1. Do the scripts in `benchmark/multi-host` work, and can one generator machine offer its share of the full load, which is 9,400 searches and 18,750 updates a second?
   Three servers and one generator answer that.
2. Does a shard of 38M listings get its co-occurrence file within 24 GB of disk? Three servers answer that too.
3. Do 40 machines of 8 cores with 500M listings sustain 37,500 searches and 75,000 updates a second within 50 ms, and where does the time go?
   One machine cannot answer, since the three copies take 660 GB, and a round waits for the slowest of 13 machines over a real network.
