# Listings built one JSON tree of all definitions

Found by an independent tester (a model).

## Symptom

Two concurrent `GET /_alias`, or four `GET /_index_template`, ended a node.

## Cause

Only the rendered bytes were reserved, after a tree of many times their size had been built.

## Fix

The listings write one index or template at a time into the reserved response, and copy alias filters as text.

## Cost

None.

## Test

`DefinitionMemoryIT.aliasFiltersAreListedAndLimited`. No test in the suite covers the heap of the other listings.
