# A coordinator kept the analyzers of deleted indices

Found by an independent tester (a model).

## Symptom

Indices that were searched through a point in time and then deleted exhausted the heap.

## Cause

The cache of definitions weighed an entry by its encoded size, but the entry kept its built analyzers reachable.

## Fix

After each change of the map and each insertion, the cache drops the entries of deleted indices, and those whose replaced
analyzers and mappings exceed 1/16 of the heap.

## Cost

A search through an evicted definition fetches it again, and may build its analyzers again.

## Test

`DefinitionMemoryIT.coordinatorFreesTheAnalyzersOfDeletedIndices` and `ReplacedDefinitionsTest`.
