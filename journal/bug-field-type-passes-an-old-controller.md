# A new field type passes an old controller

**Symptom.** With one node upgraded and a controller of 0.3.0, creating a `search_as_you_type` field returned 200. After three writes, a count of the
term `oak` in its `._2gram` was 3 on the old nodes and 0 on the new one, and the reverse for `red oak`. With a `text` field the nodes agreed.
A `geo_point` field got 503 after 25 s.

**Cause.** Only the controller checked a mapping's feature version. The type is stored as `text` with parameters, which 0.3.0 decodes and ignores.

**Fix.** The sender checks the mapping of `CreateIndex` and `PutMapping`, in `ControllerRequest.checkSupportedBy`.

**Test.** `ControllerRequestTest.mappingIsRefusedBeforeFinalization`.
