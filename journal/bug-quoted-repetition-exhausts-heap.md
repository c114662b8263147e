# Nested repetitions exhausted the heap while compiling

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** One `_analyze` request with the pattern `a{1000}\Q\E{1000}\Q\E{1000}` ended a node.
- **Cause:** The size of a program was checked after RE2/J had built it. The check before that knew only repetitions of groups, but an empty quotation nests them too. It also ignored the size of the repeated group.
- **Fix:** `ExpressionTree` counts the expanded nodes of RE2/J's own syntax tree, and over 100 times the limit gets 400 before compiling.
- **Failed attempt:** An estimate from the text refused `(a{999}b{999}c{999}){0}(x){20}`, which an index of 0.4.0 may store. A parser of our own would hide a repetition wherever it differs from RE2/J's.
- **Cost:** Each expression is parsed twice, and the fix reads private fields of the library.
- **Test:** `AnalysisPatternTest.nestedRepetitionsAreRefusedBeforeTheyExpand` compiles 2,000 generated expressions in a heap of 64 MB, and failed without the fix.
