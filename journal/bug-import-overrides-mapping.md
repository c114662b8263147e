# The importer overrode dynamic templates

**Found by** an independent tester (a model).

**How it showed.** A field with a keyword template was mapped as text or received `9.0` for `9`, a nested template was lost, and a strict object gained a field.

**Cause.** The importer read only the root's `dynamic`.

**Fix.** `IndexMapping` predicts the server's choice with the server's own inference. An explicit mapping is what the index's rules give for a text or double value, including its parents.

**Cost.** None.

**Test.** `ImportMappingTest`.
