# Long lists of terms paused the node

Found in the project's own [measurements](admission.md#what-is-still-missed).

## Symptom

Beside 20 clients with 60,000 ids in each search, simple searches had a p99 of 70 to 106 ms. With as many keywords, it was 160 to 220 ms.

## Cause

Each value became three objects in the parser, and one or two more in the lookup of ids or the sorted list of keywords. They lived as long as their search,
so each young collection copied millions of objects, for 70 to 150 ms. The sort of the keywords also had no poll, so a step that had lost its worker never slept.

## Fix

`PackedStrings` holds the parsed values in blocks of 256, `PackedTerms` the sorted keywords in one array, and `IdResolver` the found documents in lists of integers. The sort polls.

Packing only the parsed values left pauses of 107 and 191 ms beside the keywords. Without the polls, the pauses were under 9 ms, but the p99 was 56 to 107 ms.
[The final runs](admission.md#refusing-before-the-work) have all changes.

## Cost

Each access to a value allocates it. The memory that a request reserves for its values is still estimated for objects.

## Test

`PreemptionTest.largeListOfTermsIsParsedIntoLittleMoreThanItsBytes` and `.sortingOfALargeListOfTermsPolls`. `PackedScalarsTest` and `PackedTermsTest` compare the lists with plain ones.
