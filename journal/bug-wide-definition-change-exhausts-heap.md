# A change of many indices was encoded before its size was checked

Found by an independent tester (a model).

## Symptom

A settings or alias change that had to get 400 ended the controller.

## Cause

`MapCommitter` encoded and decoded the whole change first, with a copy of a shared list or filter for each index and alias.

## Fix

The limits come first, and stop at the first index that exceeds them. Alias filters are counted before their index is encoded. A
mapping change is checked after each index, and a settings change counts the first copy of each filter before it builds any.

## Cost

None.

## Test

`DefinitionLimitsTest.sharedAliasFilterIsRefusedWithoutEncodingItsCopies` and
`DefinitionMemoryIT.aliasFiltersAreListedAndLimited`.
