# Readiness probes fired `KavraRequestsFailing`

- **Found by:** an independent tester (a model).
- **Symptom:** After a drain, the alert's condition held and the console showed 5xx responses, although no client request had failed.
- **Cause:** The 503 with which `/_ready` reports a state was counted like any other response.
- **Fix:** `HttpConnection` counts no response of that route. `kavra_node_ready` has the state.
- **Cost:** None.
- **Test:** `MonitoringIT.explainsSearchesAndShowsAnOutageOnTheLastNode`. It had used the probe to get a counted 503, and now uses a search.
  `FalseAlertsIT` probes a drained node.
