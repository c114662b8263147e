# Prometheus alerting rules for a scrape job named "kavra". docs/reference/metrics.md describes the metrics.
groups:
  - name: kavra
    rules:
      - alert: KavraNodeDown
        expr: >-
          (up{job="kavra"} == 0 or kavra_cluster_controller_reachable == 0)
          or on() max(kavra_cluster_unreachable_nodes) > 0
        for: 2m
        annotations:
          summary: A node is down or cut off. {{ $labels.instance }}
      # A node that reaches no controller reports red, whatever the state of the cluster is.
      - alert: KavraCopiesMissing
        expr: max(kavra_cluster_health and kavra_cluster_controller_reachable == 1) == 1
        for: 5m
        annotations:
          summary: Some shard has fewer up-to-date copies than its index asks for.
      # The controller's view decides. Without a controller, all nodes that miss a peer must agree.
      - alert: KavraShardUnavailable
        expr: >-
          (max(kavra_cluster_unavailable_shards and kavra_cluster_controller_reachable == 1)
          or min(kavra_cluster_unavailable_shards and kavra_cluster_unreachable_nodes > 0)) > 0
        for: 15s
        annotations:
          summary: A shard has no majority, so searches of its index fail.
      - alert: KavraNoController
        expr: max(kavra_cluster_controller_reachable) == 0
        for: 15s
        annotations:
          summary: No node reaches a controller.
      - alert: KavraRequestsFailing
        expr: sum(rate(kavra_http_responses_total{status=~"5.."}[1m])) > 0
        for: 2m
        annotations:
          summary: Requests are answered with 5xx.
      - alert: KavraWritesFailing
        expr: sum(rate(kavra_write_documents_total{result="failed"}[1m])) > 0
        annotations:
          summary: Document writes fail with 5xx, which a bulk request hides in a 200.
      - alert: KavraSearchesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kavra_search_duration_seconds_bucket{class="simple"}[1m]))) > 0.05
        for: 5m
        annotations:
          summary: The p99 of simple searches is above 50 ms.
      - alert: KavraWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kavra_write_duration_seconds_bucket[1m]))) > 1.074
        for: 5m
        annotations:
          summary: The p99 of write requests is above 1.07 s, a bound of the histogram.
      - alert: KavraSearchesRejected
        expr: sum(rate(kavra_search_rejected_total{class="simple"}[1m])) > 0
        for: 2m
        annotations:
          summary: Simple searches get 429, because nodes are busy or the searches time out.
      - alert: KavraIndexingBehind
        expr: max(kavra_replica_indexing_lag_seconds) > 30
        annotations:
          summary: Indexing is more than 30 s behind.
      # A shard's term is the highest of its replicas, because a new or returning replica starts lower.
      - alert: KavraLeadersChanging
        expr: >-
          max(max by (shard) (kavra_replica_term)
          - min_over_time((max by (shard) (kavra_replica_term > 0))[10m:])) > 3
        annotations:
          summary: A shard changes its leader often.
      - alert: KavraDiskLow
        expr: kavra_disk_free_bytes / kavra_disk_total_bytes < 0.1
        annotations:
          summary: Less than a tenth of the data disk is free.
      - alert: KavraSnapshotJobFailed
        expr: max(delta(kavra_cluster_snapshot_failure_timestamp_seconds[1h])) > 0
        annotations:
          summary: A snapshot, restore or deletion failed. GET /_kavra/cluster has the reason.
