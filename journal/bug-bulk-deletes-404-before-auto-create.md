# Deletes before the item that creates their index depended on the chunk size

Found by an independent tester (a model).

## Symptom

In a request to a missing index with 6,000 deletes and then a document, 4,096 deletes got `index_not_found_exception`, and the others `not_found`.

## Cause

`SchemaResolver` decided whether to create the index from the writes of one chunk.

## Fix

It also considers the later writes of the request to that name. An invalid document still creates no index.

## Cost

None known.

## Test

`WriteValidationScenarioTest.deletesDoNotDependOnTheChunkOfTheItemThatCreatesTheirIndex`.
