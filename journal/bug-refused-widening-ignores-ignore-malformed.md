# `ignore_malformed` did not apply to a fraction that could not widen its field

**Found by.** The project's own tests.

**How it showed.** A template gave an inferred `long` the option. With an integer beyond 2^53 in the field, a document with 1.5 got 400.

**Cause.** Only the coordinator knew that the widening was refused, and a replica decides what is malformed by the mapping alone.

**Fix.** From feature version 5 on, the refusal becomes a change of the mapping: `LongWidening.fixType` marks the field, and a fraction is then malformed on every replica.

**Cost.** The field is never widened, even after the large integers are deleted.

**Test.** `WideningIT.fractionThatCannotWidenIsIgnoredAsMalformed` and `fractionOfAScriptThatCannotWidenIsIgnoredAsMalformed`.
