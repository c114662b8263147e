# A later script of a bulk maps a field first

**Found by.** An independent tester (a model).

**How it showed.** The first script set a new field to "A-1" and later ones to integers. The field became `long`, and the first item got 400.

**Cause.** `MappingExtension.infer` never made a field that a shard had asked for wait for earlier updates.

**Fix.** Such a field now waits for each earlier update whose shard has not answered, if either is a script. Waiting for answered ones too would take one mapping change for each script.
A nested execution ends before a script of another group.

Under `false_allow_templates`, a later item still overtook the script: its `"M"` was ignored and got 201, although the script made the field a `long`.
Under the modes with templates, every write that parses a document now waits for an earlier script whose paths are not all mapped. Jobs are exempt, since their
documents have no order. In any mode, an item that inference refuses waits for the earlier scripts, whose fields may accept it.

Under `dynamic: true`, a script whose own result cannot be inferred, such as `[38, "M"]`, got 400 although an earlier item makes the field text.
From feature version 5 on, the shard answers `InferenceFailed` and defers the id's later writes. The coordinator sends the script again after the earlier items' fields, or refuses it if they add none.
Running all scripts with unmapped paths singly would slow the common `putAll` about sixfold.

**Cost.** A bulk in which several scripts of one document add fields can take more mapping changes. Under the modes with templates, scripts with an unmapped path take one log round each:
2,000 took 7.3 s instead of 1.3 s on a cold node with 3 shared cores.

**Test.** `ScriptedUpdateIT.scriptsOfABulkAddTheirFieldsInRequestOrder` and `bulkWithScriptsHasTheOutcomesOfSingleRequests`, and `fieldOfAScriptAcceptsTheMixedArrayOfALaterScript`.
