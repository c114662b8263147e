# Input for `promtool test rules`. Each case lists all alerts that fire at its last sample.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: healthy cluster
    interval: 15s
    input_series:
      - {series: 'kavra_cluster_health{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_controller_reachable{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="a"}', values: 0x32}
      - {series: 'kavra_replica_term{instance="a",index="listings",shard="0"}', values: 7x32}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
  - name: one node is cut off
    interval: 15s
    input_series:
      - {series: 'kavra_cluster_health{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_controller_reachable{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_health{instance="b"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="b"}', values: 0x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="b"}', values: 1x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="b"}', values: 2x32}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraNodeDown"}', value: 1}
          - {labels: '{alertname="KavraCopiesMissing"}', value: 1}
  - name: a node cannot join a yellow cluster
    interval: 15s
    input_series:
      - {series: 'kavra_cluster_health{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_controller_reachable{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_health{instance="b"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="b"}', values: 0x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="b"}', values: 0x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="b"}', values: 0x32}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraNodeDown"}', value: 1}
          - {labels: '{alertname="KavraCopiesMissing"}', value: 1}
  - name: a shard has no majority
    interval: 15s
    input_series:
      - {series: 'kavra_cluster_health{instance="a"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="a"}', values: 2x32}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraNodeDown"}', value: 1}
          - {labels: '{alertname="KavraShardUnavailable"}', value: 1}
  - name: no group has a majority, and a node cannot join
    interval: 15s
    input_series:
      - {series: 'kavra_cluster_health{instance="a"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="a"}', values: 1x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="a"}', values: 2x32}
      - {series: 'kavra_cluster_health{instance="b"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="b"}', values: 0x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="b"}', values: 0x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="b"}', values: 0x32}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraNodeDown"}', value: 1}
          - {labels: '{alertname="KavraShardUnavailable"}', value: 1}
          - {labels: '{alertname="KavraNoController"}', value: 1}
  - name: only the metadata group has no majority, and a node is cut off
    interval: 15s
    input_series:
      - {series: 'kavra_cluster_health{instance="a"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="a"}', values: 0x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="a"}', values: 2x32}
      - {series: 'kavra_cluster_health{instance="b"}', values: 2x32}
      - {series: 'kavra_cluster_controller_reachable{instance="b"}', values: 0x32}
      - {series: 'kavra_cluster_unavailable_shards{instance="b"}', values: 1x32}
      - {series: 'kavra_cluster_unreachable_nodes{instance="b"}', values: 4x32}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraNodeDown"}', value: 1}
          - {labels: '{alertname="KavraNoController"}', value: 1}
  - name: four elections between two scrapes
    interval: 15s
    input_series:
      - {series: 'kavra_replica_term{instance="a",index="listings",shard="0"}', values: 7x10 11x21}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraLeadersChanging"}', value: 1}
  - name: four elections, then a new replica
    interval: 15s
    input_series:
      - {series: 'kavra_replica_term{instance="a",index="listings",shard="0"}', values: 7x10 11x21}
      - {series: 'kavra_replica_term{instance="b",index="listings",shard="0"}', values: _x20 11x12}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KavraLeadersChanging"}', value: 1}
  - name: three elections
    interval: 15s
    input_series:
      - {series: 'kavra_replica_term{instance="a",index="listings",shard="0"}', values: 7x10 8 9 10x19}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
  - name: a new replica learns the term
    interval: 15s
    input_series:
      - {series: 'kavra_replica_term{instance="a",index="listings",shard="0"}', values: 20x32}
      - {series: 'kavra_replica_term{instance="b",index="listings",shard="0"}', values: _x10 0 1 20x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
