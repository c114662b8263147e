# A full send queue to a paused leader gave 429 after the failover

Found by a model reading the code, and reproduced in the simulation.

## Symptom

Writes through one coordinator got 429 although their shard had a new leader.

## Cause

A full queue counted as a busy leader, so the coordinator kept its cached route and asked no replica.

## Fix

The write is queued again and the replicas are asked, unless they have confirmed that leader within 500 ms. Only then does it get
429.

## Cost

Under overload, one probe for each shard every 500 ms.

## Test

`FullSendQueueScenarioTest`.
