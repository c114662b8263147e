# The remote allowlist refused IPv6

**Found by.** An independent tester (a model).

**Symptom.** `http://[::1]:9200` was "not allowlisted" beside `[::1]:9200`.

**Cause.** A URI keeps the brackets of its host, and the setting does not.

**Fix.** Both go through `HostAndPort`.

**Cost.** None.

**Test.** `RemoteScrollTest.allowlistMatchesAnIpv6Address`.
