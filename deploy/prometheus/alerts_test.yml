# promtool test rules deploy/prometheus/alerts_test.yml
#
# Each test names every alert that fires, so it also shows which do not.

rule_files: [alerts.yml]

tests:
  - name: a healthy cluster, idle, with one replica that lies about everything
    interval: 1m
    input_series:
      - &up {series: 'up{job="keelhold"}', values: 1x90}
      - &f {series: keelhold_tolerated_faults, values: 1x70}
      - {series: keelhold_survey_timestamp_seconds, values: 0+60x70}
      - {series: keelhold_epoch, values: 0 0 0 0 1 1 1 1 2 2 2 2 3 3 3 3 4 4 4 4 5}
      - {series: keelhold_stalled_seconds, values: 0.5x20}
      - {series: keelhold_view_changes_total, values: 0x10 1x10}
      - {series: keelhold_spare_seats, values: 1x18 0x2}
      - {series: keelhold_spare_healthy_seats, values: 1x18 0x2}
      - {series: keelhold_unsettled_windows, values: 23x20}
      - &quick0 {series: 'keelhold_door_wait_seconds_bucket{seat="0",le="1"}', values: 0x70}
      - &slow0 {series: 'keelhold_door_wait_seconds_bucket{seat="0",le="+Inf"}', values: 0+600x70}
      - &shed0 {series: 'keelhold_door_shed_requests_total{seat="0"}', values: 0+600x70}
      # However many doors a seat has, it counts once.
      - {series: 'keelhold_door_wait_seconds_bucket{seat="0",bay="1",le="1"}', values: 0x70}
      - {series: 'keelhold_door_wait_seconds_bucket{seat="0",bay="1",le="+Inf"}', values: 0+600x70}
      - {series: 'keelhold_door_shed_requests_total{seat="0",bay="1"}', values: 0+600x70}
      - &lost0 {series: 'keelhold_alarm{seat="0",name="votes_lost"}', values: 1x70}
      - &wanted0 {series: 'keelhold_doors_wanted{seat="0"}', values: 2x70}
      - &closed0 {series: 'keelhold_doors_serving{seat="0"}', values: 0x70}
      - &unsafe0 {series: 'keelhold_replica_unsafe_segments{seat="0"}', values: 99x70}
      - {series: 'keelhold_window_of_vulnerability_seconds{seat="0"}', values: 1204x20}
      - {series: 'keelhold_alarm{seat="0",name="host_silent"}', values: _x18 1x2}
      - {series: 'keelhold_rebuilds_total{seat="0"}', values: 0x2 1x15 2x1}
      - &no_resumes {series: 'keelhold_resumes_total{seat="0"}', values: 0x90}
      - &period {series: 'keelhold_rebuild_period_seconds{seat="0"}', values: 960x90}
      - {series: 'keelhold_vault_repaired_segments_total{host="a"}', values: 0x20}
      - {series: 'keelhold_host_free_disk_bytes{host="a"}', values: 11x20}
      - &disk {series: 'keelhold_host_disk_bytes{host="a"}', values: 100x90}
      - {series: 'keelhold_process_resident_bytes{process="replica"}', values: 1000000000x20}
      - {series: 'keelhold_clock_offset_seconds{host="a"}', values: 0.5x20}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: two doors say the same
    interval: 1m
    input_series:
      - *up
      - *f
      - *quick0
      - *slow0
      - *shed0
      - *unsafe0
      - *wanted0
      - *closed0
      - {series: 'keelhold_doors_wanted{seat="1"}', values: 2x40}
      - {series: 'keelhold_doors_serving{seat="1"}', values: 0x20 2x20}
      - {series: 'keelhold_door_wait_seconds_bucket{seat="1",le="1"}', values: 0x40}
      - {series: 'keelhold_door_wait_seconds_bucket{seat="1",le="+Inf"}', values: 0+600x20 12000x20}
      - {series: 'keelhold_door_shed_requests_total{seat="1"}', values: 0+600x20 12000x20}
      - {series: 'keelhold_replica_unsafe_segments{seat="1"}', values: 99x20 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelholdSlowAnswers"}', value: 1}
          - {labels: '{alertname="KeelholdShedding"}', value: 1}
          - {labels: '{alertname="KeelholdDoorsDown"}', value: 1}
          - {labels: '{alertname="KeelholdHistoryUnsafe"}', value: 1}
      - {expr: *firing, eval_time: 30m, exp_samples: []}

  - name: one seat is lost, and then another
    interval: 1m
    input_series:
      - *up
      - *f
      - {series: keelhold_spare_seats, values: 0x9 -1x20 1x20}
      - {series: keelhold_spare_healthy_seats, values: 0x9 -1x20 1x20}
      - {series: keelhold_stalled_seconds, values: 0x9 30+60x20 0x20}
      - {series: keelhold_epoch, values: 0+1x9 9x20 10+1x20}
      - {series: 'keelhold_window_of_vulnerability_seconds{seat="3"}', values: 1204x15 1264+60x10 1204x20}
      - {series: 'keelhold_alarm{seat="3",name="warden_silent"}', values: _x12 1x20 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="KeelholdNoSeatToSpare"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelholdStalled"}', value: 1}
          - {labels: '{alertname="KeelholdQuorumLost"}', value: 1}
          - {labels: '{alertname="KeelholdHandoversStopped"}', value: 1}
          - {labels: '{alertname="KeelholdWindowOfVulnerability"}', value: 1}
          - {labels: '{alertname="KeelholdUrgentAlarm"}', value: 1}
      - {expr: *firing, eval_time: 35m, exp_samples: []}
    alert_rule_test:
      - alertname: KeelholdUrgentAlarm
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page, seat: "3", name: warden_silent}
            exp_annotations: {summary: Seat 3 raises warden_silent}

  - name: votes_lost pages once more than f seats raise it
    interval: 1m
    input_series:
      - *up
      - *f
      - *lost0
      - {series: 'keelhold_alarm{seat="1",name="votes_lost"}', values: _x10 1x10}
    alert_rule_test:
      - alertname: KeelholdUrgentAlarm
        eval_time: 9m
        exp_alerts: []
      - alertname: KeelholdUrgentAlarm
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page, seat: "0", name: votes_lost}
            exp_annotations: {summary: Seat 0 raises votes_lost}
          - exp_labels: {severity: page, seat: "1", name: votes_lost}
            exp_annotations: {summary: Seat 1 raises votes_lost}

  - name: seats_awaited pages
    interval: 1m
    input_series:
      - *up
      - *f
      - {series: 'keelhold_alarm{seat="0",name="seats_awaited"}', values: 1x10}
    alert_rule_test:
      - alertname: KeelholdUrgentAlarm
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, seat: "0", name: seats_awaited}
            exp_annotations: {summary: Seat 0 raises seats_awaited}

  - name: evidence pages at once, and ends an hour after the lease
    interval: 1m
    input_series:
      - *up
      - {series: 'keelhold_evidence_lease_end_timestamp_seconds{seat="0"}', values: 300x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples:
          - {labels: '{alertname="KeelholdEvidence"}', value: 1}
      - expr: *firing
        eval_time: 66m
        exp_samples: []

  - name: a fork pages at once
    interval: 1m
    input_series:
      - *up
      - {series: 'keelhold_alarm{seat="2",name="fork_detected"}', values: 1x10 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples:
          - {labels: '{alertname="KeelholdFork"}', value: 1}
      - {expr: *firing, eval_time: 11m, exp_samples: []}

  - name: lost history pages as soon as more than f seats say so
    interval: 1m
    input_series:
      - *up
      - *f
      - {series: 'keelhold_alarm{seat="0",name="history_lost"}', values: 1x10}
      - {series: 'keelhold_alarm{seat="1",name="history_lost"}', values: _x2 1 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KeelholdHistoryLost"}', value: 1}
      - {expr: *firing, eval_time: 3m, exp_samples: []}

  - name: a closed ledger pages as soon as more than f seats say so
    interval: 1m
    input_series:
      - *up
      - *f
      - {series: 'keelhold_alarm{seat="0",name="ledger_closed"}', values: 1x10}
      - {series: 'keelhold_alarm{seat="1",name="ledger_closed"}', values: _x2 1 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KeelholdLedgerClosed"}', value: 1}
      - {expr: *firing, eval_time: 3m, exp_samples: []}

  - name: refused transfers page as soon as more than f seats say so
    interval: 1m
    input_series:
      - *up
      - *f
      - {series: 'keelhold_alarm{seat="0",name="transfers_refused"}', values: 1x10}
      - {series: 'keelhold_alarm{seat="1",name="transfers_refused"}', values: _x2 1 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KeelholdTransfersRefused"}', value: 1}
      - {expr: *firing, eval_time: 3m, exp_samples: []}

  - name: a first event fires at once, though its series has never been 0
    interval: 1m
    input_series:
      - *up
      - {series: 'keelhold_alarm{seat="0",name="disk_slow"}', values: _x3 1 stale}
      - {series: 'keelhold_alarm{seat="1",name="link_lossy"}', values: _x3 1 stale}
      - {series: 'keelhold_alarm{seat="2",name="replica_lagging"}', values: _x3 1 stale}
      - {series: 'keelhold_alarm{seat="2",name="replica_starved"}', values: _x3 1 stale}
      - {series: 'keelhold_alarm{seat="3",name="replica_unreached"}', values: _x3 1 stale}
      - {series: 'keelhold_alarm{member="7",name="member_flooding"}', values: _x3 1 stale}
      - {series: 'keelhold_alarm{seat="3",name="member_flooding"}', values: _x3 1 stale}
      - {series: 'keelhold_vault_repaired_segments_total{host="a"}', values: _x3 1 stale}
      - {series: keelhold_unsettled_windows, values: _x3 24 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeelholdSeatDegraded"}', value: 5}
          - {labels: '{alertname="KeelholdMemberFlooding"}', value: 1}
          - {labels: '{alertname="KeelholdVaultRepairs"}', value: 1}
          - {labels: '{alertname="KeelholdWindowsUnsettled"}', value: 1}
      - {expr: *firing, eval_time: 65m, exp_samples: []}

  - name: a slow seat pages only once payments wait for it
    interval: 1m
    input_series:
      - *up
      - {series: 'keelhold_alarm{seat="0",name="disk_slow"}', values: 1x20 stale}
      - {series: keelhold_spare_seats, values: 1x10 0x10 1x10}
      - {series: keelhold_spare_healthy_seats, values: 0x10 -1x10 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelholdSeatDegraded"}', value: 1}
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="KeelholdSeatDegraded"}', value: 1}
          - {labels: '{alertname="KeelholdSlowedBySeat"}', value: 1}
      - {expr: *firing, eval_time: 30m, exp_samples: []}

  - name: what can wait for the morning
    interval: 1m
    input_series:
      - *up
      - *no_resumes
      - *period
      - *disk
      - {series: 'keelhold_rebuilds_total{seat="0"}', values: 0+1x20 20x70}
      - {series: keelhold_view_changes_total, values: 0+2x20 40x70}
      - {series: 'keelhold_alarm{seat="0",name="host_silent"}', values: 1x20 stale}
      - {series: 'keelhold_vault_repaired_segments_total{host="a"}', values: 0x10 1x10 0x70}
      - {series: 'keelhold_host_free_disk_bytes{host="a"}', values: 9x20 11x70}
      - {series: 'keelhold_process_resident_bytes{process="replica"}', values: 2000000000x20 1000000000x70}
      - {series: 'keelhold_clock_offset_seconds{host="a"}', values: -1.5x20 0x70}
      - {series: 'keelhold_clock_error_seconds{host="b"}', values: -3600x20 0x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelholdAlarm"}', value: 1}
          - {labels: '{alertname="KeelholdRebuildsOutOfTurn"}', value: 1}
          - {labels: '{alertname="KeelholdLeaderUnstable"}', value: 1}
          - {labels: '{alertname="KeelholdVaultRepairs"}', value: 1}
          - {labels: '{alertname="KeelholdDiskFilling"}', value: 1}
          - {labels: '{alertname="KeelholdReplicaMemory"}', value: 1}
          - {labels: '{alertname="KeelholdClockOffset"}', value: 1}
          - {labels: '{alertname="KeelholdClockWrong"}', value: 1}
      - {expr: *firing, eval_time: 85m, exp_samples: []}

  - name: the console is never scraped, then is down, then serves an old survey
    interval: 1m
    input_series:
      - {series: 'up{job="keelhold"}', values: _x5 1x1 0x4 1x20}
      - {series: keelhold_survey_timestamp_seconds, values: _x12 720+60x2 840x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: &down
          - {labels: '{alertname="KeelholdConsoleDown"}', value: 1}
      - {expr: *firing, eval_time: 10m, exp_samples: *down}
      - {expr: *firing, eval_time: 14m, exp_samples: []}
      - {expr: *firing, eval_time: 20m, exp_samples: *down}
