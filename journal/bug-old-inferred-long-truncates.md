# A `long` that release 0.1.0 inferred truncates fractions

**Found by.** The project's own records.

**How it showed.** Release 0.1.0 inferred `long` from a price of 5. A later price of 5.99 is indexed as 5, also after an
upgrade, so a range above 5.5 misses it. OpenSearch 3.5 does the same in every inferred `long`.

**Cause.** Only fields that later releases inferred have the mark that refuses a fraction.

**Why no fix exists.** On 0.1.0, one index got `price` from the document `{"price": 5}`, and another from `PUT _mapping` before
the same document. The metadata log and the shard logs held the same definition for both: type `long`, every option null.
The second must go on accepting 5.99, since `coerce` is true by default. No rule can make only the first refuse it.

| Attempt | Result |
|---|---|
| Mark every `long` without options that has the stored form of 0.1.0 | Explicit fields refuse valid writes, and updates of their stored fractions. Release 0.2.0 also rewrites that form. |
| Accept the fraction and widen the field | No type holds both every `long` and a fraction, so ids would be rounded. |

**What was done.** The operator decides. `kavra_write_truncated_total` counts the writes that lose a fraction, a warning in the log names the field, and `PUT _mapping` can set `coerce` to false
from feature version 4 on. The field records that it once coerced, or a move would drop its stored fractions and quoted numbers from the index.
Stored values are repaired by copying the documents into an index that maps the field as `double`.

**Test.** `MappingTest.longThatVersion1InferredRefusesAFractionOnceCoerceIsFalse` replaces the test that expected a refusal without any request, which the above
excludes. `WideningIT.truncatingLongIsCountedAndCanBeMadeToRefuseFractions`. `MappingTest.longThatVersion1InferredDoesNotTruncateAFraction` is expected to fail.
