# Alias requests ignored exclusions

**Symptom.** `DELETE /shop/_alias/tenant*,-tenant1` also removed `tenant1`. `GET /_alias/x*,-x*` listed every match, and `HEAD /_alias/x*,-xa` was 404. A comparison with OpenSearch 3.5 also showed that `expand_wildcards=open,none` matched every index instead of none, and that an empty value got 400.

**Cause.** Each name of a list was matched by itself, so an exclusion was a name that matched nothing.

**Fix.** In a read, the last matching entry decides, and `none` cancels the states before it. A removal with an exclusion gets 400: each of its names is a separate action for the controller, so applying one would need another message.

**Test.** `ConnectorRequestsIT`.
