# A reopened shard duplicated ids

Found by an independent tester (a model). After a second `kavra recover` had reopened an unreadable shard, ids were stored twice.

## Cause

The first recovery resumed a survivor with revived ids while their later generation was unreadable. The second checked only suspended shards.

## Fix

A lost shard stays closed while a later generation of one of its slots is unreadable, so one recovery resumes both. Removing duplicates at the reopening was rejected: by then
either copy can be the newer one. The command now names the groups that stay closed.

## Cost

GETs and writes of that shard fail until the other is readable or its nodes are expelled. Searches of the index failed already.

## Test

`RecoveryOverlapScenarioTest.generationThatASecondRecoveryReopensDuplicatesNoId`.
