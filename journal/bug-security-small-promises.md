# A replaced API key worked on a new host

**Found by** an independent tester (a model).

**How it showed.** After the admin key was replaced in every `api-keys.json`, a host that `security init` added later accepted the old key. Refused admin requests left no audit line, and `/_ready?pretty` needed a key.

**Cause.** New hosts got digests that were computed from `keys/*.key`. The audit log was written only once a request had passed its checks. `Router.isPublic` compared the whole URI.

**Fix.** A new host gets the digests of the existing hosts. If those disagree with each other or with a key file, the command fails and names both files, since either may be the
stale one. It cannot see a replacement that was made only on the running hosts, so it prints a note, and the manual's procedure starts in the secrets directory.
Refusals are audited, at most ten a second for each key and with 200 characters of the path. A first version limited only clients without a
key, and a second tester wrote 4 MB of log a second with a `search` key.

**Cost.** `security init` no longer generates a missing key file once a host exists.

**Test.** `SecurityDirectoryTest`, and `HttpSecurityTest.refusedAdminRequestIsAudited`.
