# `map.empty` is null, and three other differences from Painless

**Found by.** An independent tester (a model).

**How it showed.** `map.empty` stored null, a date printed its seconds, and `instanceof int` and a score script without a final `return` got 400.

**Cause.** Every member of a map was a key, a date was an `Instant`, the list of types was short, and there was no default result.

**Fix.** From feature version 5 on, `empty` is the getter of maps, lists and strings, a date is a `ZonedDateTime`, and a script without a value gives 0. `instanceof` takes every declarable type, and compiles to operations that 0.4.0 has. `list.0` is not documented, and still gets 400.

**Cost.** A key named `empty` must be read as `map['empty']`, as in Painless.

**Test.** `ScriptedUpdateTest.entryKeepsTheRulesOfItsVersion`, `SearchScriptTest.scriptWithoutAFinalValueGivesZero` and `dateHasTheTextOfAZonedDateTime`.
