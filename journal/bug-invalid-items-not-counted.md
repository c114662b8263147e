# The metrics omitted some invalid bulk items

**Found by.** An independent tester (a model).

**How it showed.** `kavra_write_documents_total{result="invalid"}` counted two of four invalid items.

**Cause.** Only the coordinator's outcomes were counted, and an item that the parser refuses never reaches it.

**Fix.** `WriteEndpoints` reports those items too, at the cost of one addition for each bulk.

**Test.** `MonitoringIT`.
