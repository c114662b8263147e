# A regular expression that matches nothing got 500

**Found by** an independent tester (a model).

**Symptom.** `#{1,2}` in `regexp`, `query_string` or `include` threw `ArrayIndexOutOfBoundsException`.

**Cause.** Its automaton has no state, and Lucene's run automaton needs one.

**Fix.** `TermExpression` supplies an initial state that accepts nothing.

**Test.** A case of `QueryStringClausesTest`.
