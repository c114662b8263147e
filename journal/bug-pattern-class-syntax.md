# Java's class operators had another meaning

**Found by** an independent tester (a model).

**How it showed.** `[\W&&[^-]]+` and `[\s[,;]]+` were accepted, and split texts differently from OpenSearch.

**Cause.** RE2 reads `&&` and a nested `[` as characters.

**Fix.** A request with either in a class gets 400. Stored patterns keep their meaning.

**Cost.** A literal `[` in a class must be escaped.

**Test.** `AnalysisDefinitionTest.classOperatorOfJavaIsRefusedOnlyInARequest`.
