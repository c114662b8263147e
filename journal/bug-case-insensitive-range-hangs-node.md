# A case-insensitive range hung the controller

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** An analyzer or dynamic template with `(?i)[^a-z0-9\x{00C0}-\x{FFFF}]+` never compiled. No index could be created or get a field, and health stayed green.
- **Cause:** RE2/J 1.8 follows a letter's other cases until it returns to the letter. Its table lacks U+1C80 to U+1C88, and the JDK's cases of those do not lead back. A scan of all code points found no other.
- **Fix:** `CaseFolding` enters each of the nine as its own only case, by reflection. No expression that compiled before changes. Older nodes would hang on such a definition, so it gets 400 until the finalization.
- **Rejected:** A newer RE2/J, since none exists. Refusing the expression, which the manual allows. Rewriting its classes. The first check for older nodes ignored the scope of the flag, and would have refused mapping changes of some stored definitions.
- **Cost:** The fix depends on a private table of the library. 
- **Test:** `AnalysisPatternTest` compiles every letter that has another case, and so notices a new JDK or RE2/J. It timed out without the fix.
