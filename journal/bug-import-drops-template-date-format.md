# The importer mapped a template's date field without its format

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** With a date template and one `TBD` cell, no date was indexed, and the exit status was 0.

**Cause.** The importer removes date formats before it parses a mapping, since old indices may have invalid ones. It did so in templates too, and then
sent the fields that they gave.

**Fix.** Templates stay as they are. A field is not sent if its template gives text the same type as the first value.

**Cost.** None.

**Test.** `ImportMappingTest`: `keepsTheDateFormatOfATemplate` and `leavesFieldsToTheRulesOfTheMapping`.
