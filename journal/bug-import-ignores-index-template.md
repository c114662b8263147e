# The importer ignored templates and write indices

**Found by** an independent tester (a model).

**Symptom.** The keyword cells `9` and `1,200` were stored as `9.0` and `1200.0`, and a template's `keyword` became `text`.

**Cause.** A missing index counted as having no mapping, and an alias as having that of its first index.

**Fix.** `TargetIndex` looks up an alias's write index. If a template matches a missing index, or the key may not list templates, it creates the index by an update of a missing document, and reads the mapping that the cluster composed.

**Not chosen.** Composing templates in the importer repeats the server's rules. Always creating the index first leaves an empty one behind each refused file.

**Cost.** An index from a template keeps the template's field limit, or the default.

**Tests.** `ImportMappingTest.templateOfAMissingIndexDecidesTheTypes` and `writeIndexOfAnAliasDecidesTheTypes`.
