# `bench node` aborted if its node did not lead

**Found by** a CI run, in which `NodeBenchmarkIT` failed once.

**Symptom.** The command ended before its warm-up with "does not lead shard-0".

**Cause.** Each coordinator sent `OpenSession` once, to the measured node. It is unknown whether that node had lost the leadership that it had just been given, or was not yet ready.

**Fix.** The setup transfers the leadership again and retries, up to 30 times.

**Test.** `NodeBenchmarkIT`. No test forces the race.
