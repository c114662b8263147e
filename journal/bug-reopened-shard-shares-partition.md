# A reopened shard owned a partition that another shard had taken

Found by a model reading the code, and reproduced in the simulation.

## Symptom

One `kavra recover` abandoned a shard with an unreadable log, and a second one reopened it. Two logs then owned one partition, and
reads lacked the writes that the reopened shard had acknowledged for it.

## Cause

The first recovery gave the partition away in two cases. It reclaimed a move into a shard that the map showed as empty, and then
recorded another move into that shard as complete. It also preferred the outdated copy of a lagging survivor to a shard without a
readable copy.

## Fix

A shard without a copy either yields all its partitions and is removed, or keeps all of them. Moves are reclaimed only after the
change that abandons their target, which also records the complete ones. A shard whose every host is expelled cannot reopen, and
still yields what a survivor holds. The empty target of an abandoned source is reopened with it.

If the map and the source have both lost the move, no recovery can know of it before the shard reopens. The map's owner then
keeps the partition, and the reopened shard drops its copy.

## Cost

While a shard is abandoned, an outdated copy of one of its partitions is dropped instead of served.

## Test

`AbandonedShardScenarioTest`.
