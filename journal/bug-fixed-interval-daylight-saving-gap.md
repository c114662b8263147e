# A fixed interval that starts in a daylight saving gap had no bucket

**Found by.** An independent tester (a model).

**Symptom.** With `1d` in America/Santiago, the sales of 6 September 2026 counted for the 5th.

**Cause.** `DateRounding` went back before a transition whenever the computed start preceded it.

**Fix.** A fixed interval whose start the clocks skip begins at the transition. Calendar hours keep the old rule, as in
OpenSearch. It has no cost.

**Elsewhere.** 660 histograms around 11 transitions showed one more difference from OpenSearch 3.5. America/St_Johns set its clocks back at 00:01 in 2006, and
the aggregator's cache of keys could count that minute in the previous day. It no longer caches a span with a transition ("clocks that return to the previous day").

**Test.** `ReferenceResponsesIT`: "daylight saving gap".
