# Nested repetitions exhausted the heap while compiling

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** One `_analyze` request with the pattern `a{1000}\Q\E{1000}\Q\E{1000}` ended a node.
- **Cause:** The size of a program was checked after RE2/J had built it. The check before that knew only repetitions of groups, but an empty quotation nests them too. It also ignored the size of the repeated group.
- **Fix:** `RegularExpressions` estimates the size from the text first, and refuses above 100 times the limit. `TableSizes` uses the same estimate.
- **Rejected:** A parser for the estimate, since each difference from RE2/J's would hide a repetition.
- **Cost:** An expression with large repetitions under `{0}`, or several after empty quotations, is refused although it compiled to little.
- **Test:** `AnalysisPatternTest.nestedRepetitionsAreRefusedBeforeTheyExpand` compiles 2,000 generated expressions in a heap of 64 MB, and failed without the fix.
