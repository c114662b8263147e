# An anchored character filter erased the inner literals of a pattern

**Found by.** An independent tester (a model).

**Symptom.** With a filter that strips leading zeros, `.*00.*` matched every document. No release has this bug.

**Cause.** Each literal was filtered as a whole value, and could become empty.

**Fix.** A literal is filtered with a placeholder wherever the pattern continues, which also replaces the special case for
`trim`. A pattern of unlimited length keeps its literals if an alternative would lose all. A first attempt missed `?-*`. A second kept every
literal, so `AB-??-???` and `(AB|CD)-.*` matched nothing. With the first, of 3,000 generated patterns, 2,837
had OpenSearch's hits. All others were on normalizers that remove characters, which OpenSearch applies inside a pattern or to
its operators.

**Test.** `PartialTermTest`.
