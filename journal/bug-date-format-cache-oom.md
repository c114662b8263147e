# Long date formats filled a static cache

**Found by.** An independent tester (a model).

**Symptom.** Eight range searches with formats of 3 MB exhausted a 512 MB heap.

**Cause.** The cache kept 256 formats of any size.

**Fix.** A search's format may have 1,000 characters. Mappings are read by the same code when stored, so they get no limit here; the cache holds its formats softly.

**Test.** `SearchMemoryTest.longDateFormatIsRefused`.
