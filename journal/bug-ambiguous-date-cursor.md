# `search_after` misread a hit's date as a string

**How it showed.** A client sent a hit's sort value back as a string. Under `epoch_second`, `"1772323000"`, a hit of January 1970, was read as seconds, so the next page was empty.
The same held for other formats of digits, such as `yyyyMMddHHmm`, and for `"1000"` under the default format. With `mode` or `nested`, or as `"1.7723232E12"`, it held for every date under `epoch_second`.

**Cause.** A string was read in the field's format first. The [earlier rule](bug-search-after-converted-values-refused.md) covered only integers that gave a year after 9999, and only in a plain field sort.

**Fix.** From feature version 6, `SearchAfterValues` considers both readings of a string that is an integer:

| Case | Reading |
|---|---|
| The format refuses it, reads the same instant, or reads a year after 9999 | Milliseconds |
| No value in the format can have those milliseconds, as for `"20260301"` under `yyyyMMdd` | The format |
| Otherwise | 400, which asks for a number |

**Not chosen.** Always reading milliseconds would silently misread a cursor that a client took from `_source`. Looking for a document with either value would give each shard its own answer.

**Cost.** Seconds as a string under `epoch_second` now get 400, since that format also holds fractions.

**Tests.** `ClientRequestsTest.ambiguousDateStringIsRefused`, `dateStringWithOneReadingIsAccepted` and `pagesAfterMillisecondsAsStringsUnderEpochSecond`.
