# A fixed interval that starts in a daylight saving gap had no bucket

**Found by.** An independent tester (a model).

**Symptom.** With `1d` in America/Santiago, the sales of 6 September 2026 counted for the 5th.

**Cause.** `DateRounding` went back before a transition whenever the computed start preceded it.

**Fix.** A fixed interval whose start the clocks skip begins at the transition. Calendar hours keep the old rule, as in
OpenSearch. It has no cost.

**Test.** `ReferenceResponsesIT`: "daylight saving gap".
