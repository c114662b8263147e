# Health was green while a metadata voter was missing

Found by an independent tester (a model).

## Symptom

The disks of two metadata voters that hosted no shard were replaced in turn, with green health in between. The cluster was left
without a controller.

## Cause

Health covered only the shards of open indices.

## Fix

Nodes report their metadata replica like any other. Health is yellow unless that group has its planned size and every voter is
healthy. It is also yellow while an index is not open yet, and when a schema change has been pending for 25 s. `_cluster/health`
without an index returns this value.

## Cost

Health is briefly yellow during each index creation, and while the metadata group grows.

## Test

`MissingCopyHealthScenarioTest.missingMetadataVoterIsYellow` and `indexThatIsNotOpenYetIsYellow`, and `GreenHealthChecker`.
