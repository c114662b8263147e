# A field with integers and fractions changed some integers

In each case `_source` was intact, and the column was not.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A first bulk with 9007199254740993 and 1.5 indexed 9007199254740992. | A fraction in the request gave a plain `double`. | From feature version 4 on the field starts widened, or as `long` if its first integer is beyond 2^53. | `WideningIT.firstRequestWithAFractionRoundsNoInteger` |
| A widened field accepted 2^64 - 1, and a `term` of 2^64 - 2 matched it. | Only a literal that parses as a `long` was checked. | Every literal of digits is checked. | `InferenceContextTest.widenedFieldRefusesAnIntegerThatItWouldRound` |
| A stored `-0.0` stopped matching 0 after an update of another field. | The `long` stored 0, and the `double` a negative zero. | A widened field has one zero. | `InferenceContextTest.widenedFieldHasOneZeroLikeItsLong` |
| In a simulation, a snapshot held large integers under a widened mapping, whose restore rounds them. | They were deleted, and the field widened, between two shards' captures. | The snapshot captures the index again. | `WideningScenarioTest.snapshotCapturesAgainIfAFieldIsWidenedBetweenTwoCaptures` |

A literal with a point or an exponent, such as 6.02e23, is a floating-point number and is still rounded.

Ignoring the request's fractions altogether would give exactly the order of single requests. It was rejected, because they also select the dynamic template.
So in a first bulk of 1, a large integer and 1.5, the integer gets the 400, and not the fraction.
