# A damaged metadata replica on every remaining node prevented a recovery

Found by a model reading the code, and reproduced in the simulation.

## Symptom

With a damaged checkpoint, `kavra recover` found nothing to do, or failed after five minutes. With a damaged log, it refused. The
intact shards stayed without a controller.

## Cause

The plan ignored damaged checkpoints of the metadata group, and only a node without a replica could found a new group.

## Fix

The group counts as lost. The recovery stores a map without metadata hosts on every node, deletes every old replica, and founds
the new group from that map. Each request names the version of that map, so a late one changes nothing.

A restarted node reads its replicas only after the expulsion. If it then finds damage that no peer can repair, the recovery ends
with 409 at once, and the next plan accounts for it.

## Cost

Entries that only a damaged log held, and no stored map, are lost.

## Test

`MetadataDamageScenarioTest`.
