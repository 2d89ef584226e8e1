# promtool test rules deploy/prometheus/gateway_alerts_test.yml

rule_files: [gateway_alerts.yml]

tests:
  - name: each alert fires on a first event, also one from before the first scrape, and then ends
    interval: 1m
    input_series:
      - {series: 'keelhold_gateway_false_answers_total{instance="calm"}', values: 0x30}
      - {series: 'keelhold_gateway_false_answers_total{instance="old"}', values: 0x4 1x30}
      - {series: 'keelhold_gateway_false_answers_total{instance="new"}', values: _x5 1x30}
      - {series: 'keelhold_gateway_transfers_total{instance="old",status="settled"}', values: 0+100x30}
      - {series: 'keelhold_gateway_transfers_total{instance="old",status="unknown"}', values: 0x4 1x30}
      - {series: 'keelhold_gateway_transfers_total{instance="new",status="unknown"}', values: _x5 1x30}
      - {series: keelhold_gateway_outbox_unsafe, values: 0x4 1 0x30}
      - {series: keelhold_gateway_certificate_left_seconds, values: 1209600x4 1209599 7776000x30}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelholdGatewayFalseAnswer"}', value: 2}
          - {labels: '{alertname="KeelholdGatewayUnknownOutcome"}', value: 2}
          - {labels: '{alertname="KeelholdGatewayOutboxUnsafe"}', value: 1}
          - {labels: '{alertname="KeelholdGatewayCertificateEnds"}', value: 1}
      - {expr: *firing, eval_time: 25m, exp_samples: []}
