# A move indexed values that `ignore_malformed` had ignored

**How it showed.** `coerce` became false on a `long` with `ignore_malformed`, and a client then wrote 5.5 while a partition moved. A `term` of 5 matched 45 of 1,323 documents,
and 10 of 1,792 in a second run. With `coerce` false from the start it matched none of 1,369.

**Cause.** A move coerces the stored values of a field that once coerced. It cannot tell one that was accepted then from one that was ignored later.

**Fix.** `coerce` cannot change on a field with `ignore_malformed`, as in 0.3.0. There it decides what is indexed, and refuses nothing.

**Test.** `WideningIT.coerceCannotChangeWhereItDecidesWhichValuesAreIgnored`.
