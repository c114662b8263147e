# Errors named indices outside the scope of a key

Found by an independent tester (a model).

## Symptom

A get or write through a filtered alias of two indices got a 400 with their names. So did a write whose new index had a template with a conflicting alias.

## Cause

The scope was checked after the name was resolved to one index, which had already failed. The controller's error was passed on unchanged.

## Fix

`GetService` and `WriteValidator` check all indices of the name first. If a template gives a new index aliases, a limited key learns only that the creation failed.

## Cost

Such a key does not see the cause of a failed creation, even if that is its own invalid name.

## Test

`IndexScopeScenarioTest.filteredAliasOfSeveralIndicesIsRefusedLikeThatOfOne` and `refusedCreationNamesNoIndexOutsideTheScope`.
