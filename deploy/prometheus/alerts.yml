# Each alert has an entry under its name in docs/operator/runbook.md, and a test in alerts_test.yml.
#
# A keelhold_replica_*, keelhold_door_* or keelhold_vault_* series is a sandboxed process's own word. No rule pages on such
# words unless more than f seats say the same. A keelhold_alarm is a warden's word. The urgent ones page from one seat, also
# where they rest on its replica's report, as fork_detected and batches_lost do: a true one may come from only one seat.

groups:
  - name: keelhold
    rules:
      - alert: KeelholdConsoleDown
        expr: |
          up{job="keelhold"} == 0
          or absent(up{job="keelhold"})
          or time() - keelhold_survey_timestamp_seconds > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The console does not answer, so no other alert can fire"

      - alert: KeelholdStalled
        expr: keelhold_stalled_seconds > 5
        labels: {severity: page}
        annotations:
          summary: "Requests have gone unanswered for {{ $value | humanizeDuration }}"

      - alert: KeelholdQuorumLost
        expr: keelhold_spare_seats < 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Too few seats are known to vote for anything to settle"

      - alert: KeelholdNoSeatToSpare
        expr: keelhold_spare_seats == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "One more fault would stop the service"

      - alert: KeelholdSlowedBySeat
        expr: keelhold_spare_healthy_seats < 0 and keelhold_spare_seats >= 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Every quorum needs a seat that is slow"

      # Gateways use any seat's doors, so one seat without any is only a ticket: see the alarm door_down.
      - alert: KeelholdDoorsDown
        expr: |
          count without (seat) (keelhold_doors_serving == 0 and keelhold_doors_wanted > 0) > keelhold_tolerated_faults
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} seats have no door that serves"

      # A journal may stand still at night, but some seat hands over at least every five minutes.
      - alert: KeelholdHandoversStopped
        expr: keelhold_epoch == keelhold_epoch offset 10m
        labels: {severity: page}
        annotations:
          summary: "No handover has committed for 10 minutes"

      # The longest lease, and a minute for a rebuild and the clock skew.
      - alert: KeelholdWindowOfVulnerability
        expr: keelhold_window_of_vulnerability_seconds > 21 * 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A break-in at seat {{ $labels.seat }} may count as a fault for {{ if gt $value 1e12 }}an unbounded time{{ else }}{{ $value | humanizeDuration }}{{ end }}"

      # The replica is gone within a second or so. This stays until an hour after its stolen key has ended.
      - alert: KeelholdEvidence
        expr: keelhold_evidence_lease_end_timestamp_seconds > time() - 3600
        labels: {severity: page}
        annotations:
          summary: "A replica of seat {{ $labels.seat }} is proved to have voted twice"

      # One replica's word is enough: if it lies, it has been broken into.
      - alert: KeelholdFork
        expr: keelhold_alarm{name="fork_detected"} == 1
        labels: {severity: page}
        annotations:
          summary: "Seat {{ $labels.seat }} keeps a disk whose state differs from what other seats attest"

      - alert: KeelholdUrgentAlarm
        expr: |
          keelhold_alarm{name=~"batches_lost|clock_unconfirmed|clock_wrong|cluster_silent|lease_ended|ledger_time_ahead|no_free_host|no_sandbox|postdated_lease|rebuild_late|repeated_crashes|replica_faulty|seats_awaited|state_unwitnessed|warden_silent"}
          or keelhold_alarm{name="votes_lost"}
            and ignoring (seat, name) (count without (seat, name) (keelhold_alarm{name="votes_lost"} == 1) > keelhold_tolerated_faults)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Seat {{ $labels.seat }} raises {{ $labels.name }}"

      - alert: KeelholdAlarm
        expr: |
          keelhold_alarm{name!~"batches_lost|clock_unconfirmed|clock_wrong|cluster_silent|lease_ended|ledger_time_ahead|no_free_host|no_sandbox|postdated_lease|rebuild_late|repeated_crashes|replica_faulty|seats_awaited|state_unwitnessed|warden_silent", name!="votes_lost",
            name!~"disk_slow|link_lossy|replica_lagging|replica_starved|replica_unreached", member=""}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Seat {{ $labels.seat }} raises {{ $labels.name }}"

      # Each of these alarms has lasted for seconds before it is raised. The window keeps one that comes and goes to one ticket.
      - alert: KeelholdSeatDegraded
        expr: max_over_time(keelhold_alarm{name=~"disk_slow|link_lossy|replica_lagging|replica_starved|replica_unreached"}[5m])
        labels: {severity: ticket}
        annotations:
          summary: "Seat {{ $labels.seat }} has the alarm {{ $labels.name }}"

      # A faulty warden can raise any name, but only under its own seat.
      - alert: KeelholdMemberFlooding
        expr: max_over_time(keelhold_alarm{name="member_flooding", seat=""}[5m])
        labels: {severity: ticket}
        annotations:
          summary: "Member {{ $labels.member }} keeps sending more than its quota"

      # No window closes while 32 are unsettled.
      - alert: KeelholdWindowsUnsettled
        expr: keelhold_unsettled_windows >= 24
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} closed windows are not settled"

      - alert: KeelholdSlowAnswers
        expr: |
          count without (seat) (
            max without (host, bay) (histogram_quantile(0.99, rate(keelhold_door_wait_seconds_bucket[5m]))) > 0.25)
          > keelhold_tolerated_faults
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "At {{ $value }} seats' doors the slowest 1% wait over 250 ms"

      - alert: KeelholdShedding
        expr: |
          count without (seat) (sum without (host, bay) (rate(keelhold_door_shed_requests_total[5m])) > 1)
          > keelhold_tolerated_faults
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} seats' doors keep refusing requests as busy"

      - alert: KeelholdHistoryUnsafe
        expr: count without (seat) (keelhold_replica_unsafe_segments > 16) > keelhold_tolerated_faults
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Sealed segments are not reaching 2f+1 seats' vaults"

      - alert: KeelholdTransfersRefused
        expr: count without (seat, name) (keelhold_alarm{name="transfers_refused"} == 1) > keelhold_tolerated_faults
        labels: {severity: page}
        annotations:
          summary: "Transfers are refused, since {{ $value }} seats' replicas have no room for more history"

      - alert: KeelholdLedgerClosed
        expr: count without (seat, name) (keelhold_alarm{name="ledger_closed"} == 1) > keelhold_tolerated_faults
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} seats say that the recovered ledger is closed, and pays nothing"

      - alert: KeelholdHistoryLost
        expr: count without (seat, name) (keelhold_alarm{name="history_lost"} == 1) > keelhold_tolerated_faults
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} seats say that part of the journal is lost everywhere"

      - alert: KeelholdLeaderUnstable
        expr: increase(keelhold_view_changes_total[10m]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "Leaders keep being deposed"

      # A replica that crashes is replaced too quickly for its alarm to be scraped.
      - alert: KeelholdRebuildsOutOfTurn
        expr: |
          increase(keelhold_rebuilds_total[1h]) + increase(keelhold_resumes_total[1h])
          > 3600 / keelhold_rebuild_period_seconds + 2
        labels: {severity: ticket}
        annotations:
          summary: "Seat {{ $labels.seat }} starts more replicas than its schedule asks for"

      # Each vault counts from 0, and may have made its repair before it is first scraped, which increase() would miss.
      - alert: KeelholdVaultRepairs
        expr: max_over_time(keelhold_vault_repaired_segments_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The vault of seat {{ $labels.seat }} found damage on {{ $labels.host }}"

      - alert: KeelholdDiskFilling
        expr: keelhold_host_free_disk_bytes < 0.1 * keelhold_host_disk_bytes
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Less than a tenth of the disk of {{ $labels.host }} is free"

      - alert: KeelholdReplicaMemory
        expr: keelhold_process_resident_bytes{process="replica"} > 1.5e9
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The replica on {{ $labels.host }} takes {{ $value | humanize }}B of memory"

      # Half of what leases allow for.
      - alert: KeelholdClockOffset
        expr: abs(keelhold_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.host }} in seat {{ $labels.seat }} is off by {{ $value | humanizeDuration }}"

      # Against the wardens' clocks, so the console's own does not matter. Twice the skew is what leases allow for.
      - alert: KeelholdClockWrong
        expr: abs(keelhold_clock_error_seconds) > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The clock of {{ $labels.host }} in seat {{ $labels.seat }} is wrong by {{ $value | humanizeDuration }}"
