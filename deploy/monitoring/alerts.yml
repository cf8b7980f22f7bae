# docs/monitoring.md explains these, and alerts.test.yml tests them.

groups:
  - name: repmesh-node
    rules:
      - alert: RepmeshNodeDown
        expr: up{job="repmesh"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Check its service, and Prometheus's token."

      - alert: RepmeshNodeStale
        expr: repmesh_state{state="stale"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is stale, and misses new blocks. Check its links and its CPU."

      - alert: RepmeshNodeSyncing
        expr: repmesh_state{state="syncing"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been syncing at every scrape for 10 minutes. That takes 10 s, so it keeps restarting or is stuck."

      - alert: RepmeshNodeBehind
        expr: repmesh_lag_seconds > 5 and ignoring (state) repmesh_state{state="fresh"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears the mesh late, so it blocks late. Check its CPU and its links."

      - alert: RepmeshEvidencePartial
        expr: repmesh_evidence_partial == 1 and ignoring (state) repmesh_state{state="fresh"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had only certified blocks for 10 minutes, and cannot count for itself. Check its CPU and its links."

      - alert: RepmeshCannotWrite
        expr: repmesh_writable == 0 and ignoring (state) repmesh_state{state="fresh"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no verdicts until enough seats answer it. Start those that repmesh status names, or see repmesh recover --help."

      - alert: RepmeshEnforcerDown
        expr: repmesh_enforcer_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Blocks do not reach {{ $labels.enforcer }} at {{ $labels.instance }}. Run: repmesh status"

      - alert: RepmeshEnforcerOverCap
        expr: repmesh_enforcer_over_cap > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cap of {{ $labels.enforcer }} at {{ $labels.instance }} leaves blocks out. Raise it if the device has room."

      - alert: RepmeshAllowlistBroken
        expr: repmesh_allowlist_broken == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read its allowlist, and keeps the last good one. Run: repmesh status"

      - alert: RepmeshSlowAcknowledgements
        expr: histogram_quantile(0.99, rate(repmesh_ack_seconds_bucket[5m])) > 2.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow to acknowledge. Check the disks and links of its witnesses."

      - alert: RepmeshOverAllowance
        expr: rate(repmesh_http_responses_total{status="429"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses verdicts over its allowance. Check its sensor."

      - alert: RepmeshSensorDiscredited
        expr: repmesh_own_credibility < 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The sensor of {{ $labels.instance }} is often wrong, or captured. Run: repmesh reporters"

      - alert: RepmeshDiskFailed
        expr: repmesh_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its data folder. Its log says why."

      - alert: RepmeshNotRepaired
        expr: repmesh_repaired == 0 and ignoring (state) repmesh_state{state="fresh"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks pages that it should keep. Replace no other disk until it has them."

      - alert: RepmeshTooFewCopies
        expr: repmesh_logs_short_of_copies > 0 and ignoring (state) repmesh_state{state="fresh"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds too few copies of a log, or none. Keep every disk. Run: repmesh status"

      - alert: RepmeshDiskFilling
        expr: |
          repmesh_disk_free_bytes / repmesh_disk_size_bytes < 0.05
          or (
            repmesh_disk_free_bytes / repmesh_disk_size_bytes < 0.4
            and predict_linear(repmesh_disk_free_bytes[6h], 2 * 86400) < 0
          )
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be in two days. Run: repmesh archive"

      - alert: RepmeshClockWrong
        expr: abs(repmesh_clock_error_seconds) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the mesh. Check its time service."

      - alert: RepmeshForgeries
        expr: increase(repmesh_forgeries_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A peer sent {{ $labels.instance }} forged messages. A node is probably captured."

  # Every node has a view of the mesh. These take the median of the fresh nodes' views, so that each
  # fires once, and a few nodes that are cut off or lying can neither raise nor silence it.
  - name: repmesh-mesh
    rules:
      # With no fresh node all views count, or a worse outage would end the alerts.
      # What other seats say of themselves is old at a stale node, so those alerts do not use this.
      - record: repmesh:counted_view
        expr: repmesh_state{state="fresh"} == 1 or on (job) repmesh_state{state="fresh"}

      - alert: RepmeshNoQuorum
        expr: |
          quantile by (job) (0.5,
            (repmesh_heard_credibility - repmesh_threshold)
            and ignoring (state) repmesh:counted_view
          ) < 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The seats that are heard have too little credibility to block anything. Run: repmesh reporters"

      - alert: RepmeshSeatsSilent
        expr: |
          quantile by (job) (0.5,
            (repmesh_seats_heard / repmesh_seats)
            and ignoring (state) repmesh:counted_view
          ) < 0.8
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 20% of the seats are silent. At 30%, a node that reboots takes no verdicts."

      - alert: RepmeshSiteSilent
        expr: |
          quantile by (job, site) (0.5,
            repmesh_site_heard_ratio
            and ignoring (state, site) repmesh:counted_view
          ) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No seat at {{ $labels.site }} is heard. Check its network, or retire its seats."

      - alert: RepmeshSiteDiscredited
        expr: |
          quantile by (job, site) (0.5,
            repmesh_site_credibility
            and ignoring (state, site) repmesh:counted_view
          ) < 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The seats at {{ $labels.site }} have little credibility. It may be captured."

      - alert: RepmeshSharedMistake
        expr: |
          quantile by (job) (0.5,
            repmesh_shared_errors and ignoring (state) repmesh:counted_view
          ) >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "More seats share a mistake than can be liars. Look for spoofed traffic or a faulty rule."

      - alert: RepmeshBlockMemoryFilling
        expr: |
          quantile by (job) (0.5,
            repmesh_block_memory_ratio and ignoring (state) repmesh:counted_view
          ) >= 0.65
        labels: {severity: warning}
        annotations:
          summary: "Blocks are filling their memory, and new accusations will get 429. Raise evidence_mib."

      # Over 200 in 5 minutes, and 5 times what the 6 hours before brought in as long. A rate over
      # 6 hours would count those without samples as idle.
      - alert: RepmeshBlockSurge
        expr: |
          quantile by (job) (0.5,
            (
              (increase(repmesh_blocks_begun_total[5m]) > bool 200)
              * (
                increase(repmesh_blocks_begun_total[5m]) > bool (
                  5 * avg_over_time(increase(repmesh_blocks_begun_total[5m])[6h:1m] offset 5m)
                  or 0 * repmesh_blocks_begun_total
                )
              )
            ) and ignoring (state) repmesh:counted_view
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: "Far more blocks begin than usual. Run: repmesh blocks. If a rule is at fault: repmesh policy pause"

      - alert: RepmeshBlocksPaused
        expr: quantile by (job) (0.5, repmesh_policy_paused and ignoring (state) repmesh:counted_view) > 0
        labels: {severity: warning}
        annotations:
          summary: "The policy has paused new blocks. See who did: repmesh policy list"

      - alert: RepmeshWatchesPromoted
        expr: quantile by (job) (0.5, repmesh_policy_promoted and ignoring (state) repmesh:counted_view) > 0
        labels: {severity: warning}
        annotations:
          summary: "The policy lets a few sites block without a quorum. See who did: repmesh policy list"

      - alert: RepmeshOutlier
        expr: quantile by (job) (0.5, repmesh_outliers and ignoring (state) repmesh:counted_view) >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A seat behaves unlike the rest, and may be captured. Run: repmesh reporters --outliers"

      - alert: RepmeshLogForked
        # Without a sample of an hour ago, any fork may be new.
        expr: |
          quantile by (job) (0.5,
            repmesh_forked_reporters - repmesh_forked_reporters offset 1h or repmesh_forked_reporters
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: "A reporter has signed two logs: its key is stolen, or runs twice. Run: repmesh reporters"

      - alert: RepmeshRosterBehind
        expr: repmesh_roster_version < on (job) group_left quantile by (job) (0.5, repmesh_roster_version)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an old roster. Publish the new one there."

      - alert: RepmeshSensorSilent
        expr: repmesh_sensor_silent_seconds > 30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The sensor {{ $labels.sensor }} at {{ $labels.instance }} has stopped. Start it, or run: repmesh status --forget-sensor NAME"

      - alert: RepmeshSensorIdle
        expr: repmesh_sensor_idle_seconds > 600 and repmesh_sensor_silent_seconds <= 30
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "The sensor {{ $labels.sensor }} at {{ $labels.instance }} gets no records. Look at its IDS or its routers."

      - alert: RepmeshNoSensor
        expr: repmesh_sensors == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No sensor has called {{ $labels.instance }}. If it is only to enforce, silence this."

      - alert: RepmeshFleetSensorsDown
        expr: |
          quantile by (job) (0.5,
            sum without (condition) (repmesh_fleet_sensors{condition=~"silent|idle"})
            / sum without (condition) (repmesh_fleet_sensors{condition!="none"})
            and on (job, instance) repmesh_state{state="fresh"} == 1
          ) > 0.2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over a fifth of the sensors are silent or idle. Run: repmesh status --fleet"

      - alert: RepmeshFleetEnforcersDown
        expr: |
          quantile by (job) (0.5,
            repmesh_fleet_enforcers_broken
            and on (job, instance) repmesh_state{state="fresh"} == 1
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some seats say that an enforcer is broken. Run: repmesh status --fleet"

      - alert: RepmeshFleetNotFresh
        expr: |
          quantile by (job) (0.5,
            sum without (condition) (repmesh_fleet_nodes{condition=~"silent|stale|syncing"})
            and on (job, instance) repmesh:counted_view
          ) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some seats are silent, stale or syncing. Run: repmesh status --fleet"

      - alert: RepmeshFleetNotReady
        expr: |
          quantile by (job) (0.5,
            repmesh_fleet_unready
            and on (job, instance) repmesh_state{state="fresh"} == 1
          ) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some seats are not ready, as when a new roster needs a restart. Run: repmesh status --fleet"

      - alert: RepmeshVersionsDiffer
        expr: |
          quantile by (job) (0.5,
            repmesh_fleet_versions
            and on (job, instance) repmesh_state{state="fresh"} == 1
          ) > 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The seats have run different versions for a day. Run: repmesh status --fleet"
