# A stalled creation blocked a healthy index of its alias

Found by an independent tester (a model). While a hung disk stalled the new index, each write of a new field to the old one got 503, and so did the deletion of the new one.

## Cause

A creation must advance the epoch of the other indices of its aliases, so its change included them from the start. An index is in at most one change, and a deletion drops only a change of one index.

## Fix

From feature version 5, the change holds only the new index until its shards exist. `SchemaCoordinator.planExtension` then adds the others, once their own changes have ended.
Until then, only a request that adds or removes one of the new index's aliases waits for it.

We did not abandon the creation at a conflict: one new field could then end any slow creation.

## Cost

One more map update for a creation that shares an alias. A controller of 0.4.0 would publish without the extension, so an unfinalized cluster keeps the old behaviour.

## Test

`AbandonedCreationScenarioTest`, which also checks that a stale coordinator does not miss the new index.
