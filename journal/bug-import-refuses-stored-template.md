# The importer refused a template of release 0.2.0

**Found by** an independent tester (a model).

**How it showed.** After an upgrade, no row could be imported into an index whose template had `[^[]` or `(?U)`. No release had this bug.

**Cause.** The importer parsed the mapping with the checks of a request.

**Fix.** It reads the templates as stored ones. That has no cost.

**Test.** `ImportMappingTest.acceptsAStoredPatternThatANewTemplateMayNotHave`.
