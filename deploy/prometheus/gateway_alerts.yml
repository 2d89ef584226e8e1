# For a member's own Prometheus, which scrapes each of its gateways' /metrics. docs/developer/README.md says what each metric means.
#
# A counter may have risen before it is first scraped, and increase() would miss that. So the rules also look for one that is new and above 0.

groups:
  - name: keelhold-gateway
    rules:
      - alert: KeelholdGatewayFalseAnswer
        expr: |
          increase(keelhold_gateway_false_answers_total[15m]) > 0
          or (keelhold_gateway_false_answers_total > 0 unless keelhold_gateway_false_answers_total offset 15m)
        labels: {severity: ticket}
        annotations:
          summary: "A seat sent {{ $labels.instance }} an answer whose proof failed. It did no harm. Tell the operators"

      - alert: KeelholdGatewayUnknownOutcome
        expr: |
          increase(keelhold_gateway_transfers_total{status="unknown"}[15m]) > 0
          or (keelhold_gateway_transfers_total{status="unknown"} > 0 unless keelhold_gateway_transfers_total offset 15m)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not tell a caller whether it had paid. See that the caller repeats its key"

      - alert: KeelholdGatewayOutboxUnsafe
        expr: keelhold_gateway_outbox_unsafe > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} lacks a sound outbox from before the upgrade. Put a good copy in place, and restart it"

      - alert: KeelholdGatewayCertificateEnds
        expr: keelhold_gateway_certificate_left_seconds < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "Renew the HTTPS certificate of {{ $labels.instance }}"
