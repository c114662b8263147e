# Java's class operators had another meaning in a dynamic template

**Found by.** The project's own records.

**How it showed.** A template with `match_pattern: regex` accepted `[a-z&&[^b]]+`. OpenSearch 3.5 reads an intersection there, and RE2 characters.

**Cause.** The [check of analysis patterns](bug-pattern-class-syntax.md) did not cover templates.

**Fix.** A request with such a template gets 400. Stored templates keep their meaning.

**Cost.** A literal `[` in a class must be escaped.

**Test.** `MappingTest.classOperatorInATemplateIsRefusedOnlyInARequest`.
