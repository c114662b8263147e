# Java's class operators had another meaning

**Found by** an independent tester (a model).

**How it showed.** `[\W&&[^-]]+` and `[\s[,;]]+` were accepted, and split texts differently from OpenSearch.

**Cause.** RE2 reads `&&` and a nested `[` as characters.

**Fix.** A request with either in a class gets 400. Stored patterns keep their meaning.

**Cost.** A literal `[` in a class must be escaped.

**Elsewhere.** Of 33 patterns compared with OpenSearch 3.5, `(?U)` and `\0101` had an unrelated meaning, and now get 400 too. `[[:alpha:]]`, `\v`, `\s`, `(?i)ü`, `$` and `.` keep their meaning in RE2, which release 0.2.0 documented. Refusing them would refuse ordinary patterns, RE2 cannot express Java's `$`, and Java's matcher can overflow the stack of a replica.

**Test.** `AnalysisDefinitionTest.classOperatorOfJavaIsRefusedOnlyInARequest`.
