# An anchored character filter erased the inner literals of a pattern

**Found by.** An independent tester (a model).

**Symptom.** With a filter that strips leading zeros, `.*00.*` matched every document. No release has this bug.

**Cause.** Each literal was filtered as a whole value, and could become empty.

**Fix.** A literal is filtered with a placeholder wherever the pattern continues, which also replaces the special case for
`trim`. A literal that would vanish stays as written. A first attempt let it vanish from a wildcard unless only `*` remained,
so `?-*` matched everything. Each literal is now filtered five times. With that attempt, of 3,000 generated patterns, 2,837
had OpenSearch's hits. All others were on normalizers that remove characters, which OpenSearch applies inside a pattern or to
its operators.

**Test.** `PartialTermTest`. Its case `[A-Z]{2}-<70-80>` relied on a vanishing literal, and now has `-?`.
