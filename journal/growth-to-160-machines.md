# Growth from 40 to 160 machines

## Questions

1. With default settings, do shards of 38M listings go from 3 to 12 copies under traffic, how long does that take, and does any request notice? Two shards, on 6 and then 24 machines, rehearse that.
2. Does the same hold for 13 shards on 40 and then 160 machines, while a second index with three copies grows by moves? Do they then serve 150,000 searches and 300,000 updates a second?
3. What do 52 shards gain from fewer messages? Only 160 machines have that many senders.
   A short run with 4 cores each and a small index comes first, so that its finds can be fixed before the large one.
