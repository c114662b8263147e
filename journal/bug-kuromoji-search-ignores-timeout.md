# A Kuromoji search ignored its timeout

Found by an independent tester (a model).

## Symptom

A `match` of 1.3M ideographic commas with a `timeout` of 1 s ran for 20 s, also after a disconnect.

## Cause

Only the reader of the original text polled, and only when it filled a buffer. The first character filter of the `kuromoji` analyzer reads single characters, and
punctuation yields no token. A filter that reads its whole input at once had the same effect.

## Fix

`ExpansionMeter.meterChars` polls for each read from each character filter.

## Cost

None measured.

## Test

`PreemptionTest.analyzerPollsInATextWithoutTokens`.
