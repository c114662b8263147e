# Patterns with many groups exhausted the heap

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** One index definition of 17 KB, with 384 uses of patterns of 240 groups, ended two of three nodes.
- **Cause:** RE2/J caches a matcher with each pattern, for each thread that has used it at once. It has up to one array of all groups for each instruction: 1 MB, where `TableSizes` charged 64 KB.
- **Fix:** `RegularExpressions.runMatching` drops the cached matcher of a pattern whose groups times instructions exceed 1,024.
- **Rejected:** Charging the matcher, which misses concurrent ones and could refuse stored definitions. A limit on groups.
- **Cost:** Such a pattern allocates its matcher for each match.
- **Test:** `AnalysisPatternTest.patternsWithManyGroupsKeepNoMatcher`, which failed without the fix.
