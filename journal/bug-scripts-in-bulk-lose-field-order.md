# A later script of a bulk maps a field first

**Found by.** An independent tester (a model).

**How it showed.** The first script set a new field to "A-1" and later ones to integers. The field became `long`, and the first item got 400.

**Cause.** `MappingExtension.infer` never made a field that a shard had asked for wait for earlier updates.

**Fix.** Such a field now waits for each earlier update whose shard has not answered, if either is a script. Waiting for answered ones too would take one mapping change for each script.
A nested execution ends before a script of another group. Still open: under `false_allow_templates`, a later item does not wait for the field of an earlier script
(`ScriptedUpdateIT.fieldOfAScriptRefusesAnUnmappedValueOfALaterItem`).

**Cost.** A bulk in which several scripts of one document add fields can take more mapping changes.

**Test.** `ScriptedUpdateIT.scriptsOfABulkAddTheirFieldsInRequestOrder`.
