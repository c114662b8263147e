# The estimate of patterns refused valid indices

Found by an independent tester (a model), before the change that caused it was released.

## Symptom

After an upgrade from 0.4.0, 60 indices whose analyzers had patterns such as `\s{2,}` made a 512 MB node refuse new fields and indices with 400.
They were charged 176 MB, while the live heap was 26 MB.

## Cause

`TableSizes` charged 64,000 bytes for every pattern with a `{`. `DefinitionLimits` counted the tables for each index, although indices with equal
analysis settings share their analyzers.

## Fix

The estimate follows the repetition counts and the Unicode classes of the pattern. It does not compile the pattern, because that is slow for
invalid ones. The tables of shared settings count once.

## Cost

None known.

## Test

`AnalyzerMemoryTest.shortPatternWithBracesHasASmallEstimate` and `tablesOfSharedSettingsCountOnce`. `AnalysisPatternTest.compiledPatternRetainsLittleMoreThanItsEstimate` measures 100 generated patterns with nested repetitions and over a hundred Unicode classes. None retains over twice its estimate and 2 KB.
