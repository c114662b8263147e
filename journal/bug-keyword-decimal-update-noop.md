# An update of a keyword from 1.1 to 1.10 was a noop

**Found by** an independent tester (a model).

**How it showed.** The update was acknowledged as `noop`, and a `term` query for `1.10` missed the document.

**Cause.** `JsonMember` compared unquoted numbers as doubles, while a keyword or text field indexes their text.

**Fix.** From entry version 3 on, `SourceMerger` also compares the text of numbers, in arrays and their objects too. Only a path whose fields are all numeric
and have no `copy_to` is exempt. An unmapped path is not, since it may become a keyword. Entries of versions 1 and 2 stay noops.
`WritePreparer` still compares by value: it leaves every update that it finds unchanged to `OperationApplier`.

**Cost.** Such an update of an unmapped value rewrites the document.

**Test.** `EntryVersionTest.otherLiteralOfANumberChangesANonNumericFieldFromVersion3On`.

## Below a long path

Within an array, members below a path of over 256 characters shared one list of literals. On a node, an update from `{"a":1.1,"b":1.10}` to `{"b":1.1,"a":1.10}`
there was a `noop`. From version 4 on, each member's key is a hash of that path and its own name. The test is `swappedLiteralsBelowALongPathAreAChangeFromVersion4On`.
