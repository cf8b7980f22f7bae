# promtool test rules alerts.test.yml
# An alert test with no exp_alerts says that the alert is quiet at that time.

rule_files:
  - alerts.yml

tests:
  - name: a restart is not an outage
    interval: 1m
    input_series:
      - {series: 'up{job="repmesh", instance="a"}', values: 1 0 0 1 0x5}
    alert_rule_test:
      - {alertname: RepmeshNodeDown, eval_time: 2m}
      - {alertname: RepmeshNodeDown, eval_time: 5m}
      - alertname: RepmeshNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a}
            exp_annotations:
              summary: "a does not answer. Check its service, and Prometheus's token."

  - name: a node that stays stale
    interval: 1m
    input_series:
      - {series: 'repmesh_state{job="repmesh", instance="a", state="stale"}', values: 0 1 0 1x5}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="stale"}', values: 0x8}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x8}
    alert_rule_test:
      - {alertname: RepmeshNodeStale, eval_time: 1m}
      - alertname: RepmeshNodeStale
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a, state: stale}
            exp_annotations:
              summary: "a is stale, and misses new blocks. Check its links and its CPU."

  - name: a start may take some minutes
    interval: 1m
    input_series:
      - {series: 'repmesh_state{job="repmesh", instance="a", state="syncing"}', values: 1x15}
    alert_rule_test:
      - {alertname: RepmeshNodeSyncing, eval_time: 9m}
      - alertname: RepmeshNodeSyncing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a, state: syncing}
            exp_annotations:
              summary: "a has been syncing at every scrape for 10 minutes. That takes 10 s, so it keeps restarting or is stuck."

  - name: a node that is behind but says fresh, and not one that is stale
    interval: 1m
    input_series:
      - {series: 'repmesh_lag_seconds{job="repmesh", instance="a"}', values: 2x4 7x5}
      - {series: 'repmesh_lag_seconds{job="repmesh", instance="b"}', values: 90x10}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x10}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 0x10}
    alert_rule_test:
      - {alertname: RepmeshNodeBehind, eval_time: 4m}
      - alertname: RepmeshNodeBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "a hears the mesh late, so it blocks late. Check its CPU and its links."

  - name: evidence that stays partial at a fresh node, and not after a start or at a stale one
    interval: 1m
    input_series:
      - {series: 'repmesh_evidence_partial{job="repmesh", instance="a"}', values: 1x15}
      - {series: 'repmesh_evidence_partial{job="repmesh", instance="b"}', values: 1x15}
      - {series: 'repmesh_evidence_partial{job="repmesh", instance="c"}', values: 1x5 0x9}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x15}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 0x15}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x15}
    alert_rule_test:
      - {alertname: RepmeshEvidencePartial, eval_time: 9m}
      - alertname: RepmeshEvidencePartial
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "a has had only certified blocks for 10 minutes, and cannot count for itself. Check its CPU and its links."

  - name: a fresh node that cannot write
    interval: 1m
    input_series:
      - {series: 'repmesh_writable{job="repmesh", instance="a"}', values: 0x10}
      - {series: 'repmesh_writable{job="repmesh", instance="b"}', values: 0x10}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x10}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 0x10}
    alert_rule_test:
      - {alertname: RepmeshCannotWrite, eval_time: 4m}
      - alertname: RepmeshCannotWrite
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a}
            exp_annotations:
              summary: "a takes no verdicts until enough seats answer it. Start those that repmesh status names, or see repmesh recover --help."

  - name: one acknowledgement in ten is slow
    interval: 1m
    input_series:
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="a", le="1.0"}', values: 0+900x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="a", le="2.5"}', values: 0+900x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="a", le="5.0"}', values: 0+1000x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="a", le="+Inf"}', values: 0+1000x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="b", le="1.0"}', values: 0+999x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="b", le="2.5"}', values: 0+999x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="b", le="5.0"}', values: 0+1000x20}
      - {series: 'repmesh_ack_seconds_bucket{job="repmesh", instance="b", le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: RepmeshSlowAcknowledgements, eval_time: 9m}
      - alertname: RepmeshSlowAcknowledgements
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "a is slow to acknowledge. Check the disks and links of its witnesses."

  - name: a sensor that stays over its allowance, and not one burst
    interval: 1m
    input_series:
      - {series: 'repmesh_http_responses_total{job="repmesh", instance="a", status="429"}', values: 0+5x20}
      - {series: 'repmesh_http_responses_total{job="repmesh", instance="b", status="429"}', values: 0 50x20}
      - {series: 'repmesh_http_responses_total{job="repmesh", instance="b", status="200"}', values: 0+5x20}
    alert_rule_test:
      - {alertname: RepmeshOverAllowance, eval_time: 6m}
      - alertname: RepmeshOverAllowance
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a, status: 429}
            exp_annotations:
              summary: "a refuses verdicts over its allowance. Check its sensor."

  - name: ordinary errors do not discredit a sensor
    interval: 1m
    input_series:
      - {series: 'repmesh_own_credibility{job="repmesh", instance="a"}', values: 0.9x9 0.3x10}
    alert_rule_test:
      - {alertname: RepmeshSensorDiscredited, eval_time: 9m}
      - alertname: RepmeshSensorDiscredited
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "The sensor of a is often wrong, or captured. Run: repmesh reporters"

  - name: a failed disk is told at once
    interval: 1m
    input_series:
      - {series: 'repmesh_disk_failed{job="repmesh", instance="a"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: RepmeshDiskFailed, eval_time: 1m}
      - alertname: RepmeshDiskFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a}
            exp_annotations:
              summary: "a cannot write to its data folder. Its log says why."

  - name: a disk that fills or is nearly full, and not one that is steady or roomy
    interval: 1m
    input_series:
      - {series: 'repmesh_disk_free_bytes{job="repmesh", instance="a"}', values: 3000-2x60}
      - {series: 'repmesh_disk_free_bytes{job="repmesh", instance="b"}', values: 400x60}
      - {series: 'repmesh_disk_free_bytes{job="repmesh", instance="c"}', values: 3000x60}
      - {series: 'repmesh_disk_free_bytes{job="repmesh", instance="d"}', values: 9000-5x60}
      - {series: 'repmesh_disk_size_bytes{job="repmesh", instance="a"}', values: 10000x60}
      - {series: 'repmesh_disk_size_bytes{job="repmesh", instance="b"}', values: 10000x60}
      - {series: 'repmesh_disk_size_bytes{job="repmesh", instance="c"}', values: 10000x60}
      - {series: 'repmesh_disk_size_bytes{job="repmesh", instance="d"}', values: 10000x60}
    alert_rule_test:
      - {alertname: RepmeshDiskFilling, eval_time: 20m}
      - alertname: RepmeshDiskFilling
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "The disk of a is nearly full, or will be in two days. Run: repmesh archive"
          - exp_labels: {severity: warning, job: repmesh, instance: b}
            exp_annotations:
              summary: "The disk of b is nearly full, or will be in two days. Run: repmesh archive"

  - name: a clock that is behind
    interval: 1m
    input_series:
      - {series: 'repmesh_clock_error_seconds{job="repmesh", instance="a"}', values: -30x15}
      - {series: 'repmesh_clock_error_seconds{job="repmesh", instance="b"}', values: 1x15}
    alert_rule_test:
      - {alertname: RepmeshClockWrong, eval_time: 9m}
      - alertname: RepmeshClockWrong
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "The clock of a disagrees with the mesh. Check its time service."

  - name: one forgery is told, and then forgotten
    interval: 1m
    input_series:
      - {series: 'repmesh_forgeries_total{job="repmesh", instance="a"}', values: 0x4 1x30}
    alert_rule_test:
      - {alertname: RepmeshForgeries, eval_time: 4m}
      - {alertname: RepmeshForgeries, eval_time: 25m}
      - alertname: RepmeshForgeries
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "A peer sent a forged messages. A node is probably captured."

  - name: most nodes must see that there is no quorum
    interval: 1m
    input_series:
      - {series: 'repmesh_heard_credibility{job="repmesh", instance="a"}', values: 0x20}
      - {series: 'repmesh_heard_credibility{job="repmesh", instance="b"}', values: 0.9x9 0.2x10}
      - {series: 'repmesh_heard_credibility{job="repmesh", instance="c"}', values: 1x20}
      - {series: 'repmesh_threshold{job="repmesh", instance="a"}', values: 0.21x20}
      - {series: 'repmesh_threshold{job="repmesh", instance="b"}', values: 0.21x20}
      - {series: 'repmesh_threshold{job="repmesh", instance="c"}', values: 0.21x20}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x30}
    alert_rule_test:
      - {alertname: RepmeshNoQuorum, eval_time: 9m}
      - alertname: RepmeshNoQuorum
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh}
            exp_annotations:
              summary: "The seats that are heard have too little credibility to block anything. Run: repmesh reporters"

  - name: stale nodes have no say on how many are silent
    interval: 1m
    input_series:
      - {series: 'repmesh_seats_heard{job="repmesh", instance="a"}', values: 85x9 75x10}
      - {series: 'repmesh_seats_heard{job="repmesh", instance="b"}', values: 2x20}
      - {series: 'repmesh_seats_heard{job="repmesh", instance="c"}', values: 2x20}
      - {series: 'repmesh_seats{job="repmesh", instance="a"}', values: 100x20}
      - {series: 'repmesh_seats{job="repmesh", instance="b"}', values: 100x20}
      - {series: 'repmesh_seats{job="repmesh", instance="c"}', values: 100x20}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x20}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 0x20}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 0x20}
    alert_rule_test:
      - {alertname: RepmeshSeatsSilent, eval_time: 9m}
      - alertname: RepmeshSeatsSilent
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh}
            exp_annotations:
              summary: "Over 20% of the seats are silent. At 30%, a node that reboots takes no verdicts."

  - name: a silent site is told once
    interval: 1m
    input_series:
      - {series: 'repmesh_site_heard_ratio{job="repmesh", instance="a", site="ams"}', values: 0x20}
      - {series: 'repmesh_site_heard_ratio{job="repmesh", instance="b", site="ams"}', values: 1x9 0x10}
      - {series: 'repmesh_site_heard_ratio{job="repmesh", instance="c", site="ams"}', values: 1x20}
      - {series: 'repmesh_site_heard_ratio{job="repmesh", instance="a", site="nyc"}', values: 0.5x20}
      - {series: 'repmesh_site_heard_ratio{job="repmesh", instance="b", site="nyc"}', values: 0.5x20}
      - {series: 'repmesh_site_heard_ratio{job="repmesh", instance="c", site="nyc"}', values: 0.5x20}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x30}
    alert_rule_test:
      - {alertname: RepmeshSiteSilent, eval_time: 9m}
      - alertname: RepmeshSiteSilent
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, site: ams}
            exp_annotations:
              summary: "No seat at ams is heard. Check its network, or retire its seats."

  - name: a captured site cannot vouch for itself
    interval: 1m
    input_series:
      - {series: 'repmesh_site_credibility{job="repmesh", instance="a", site="ams"}', values: 0.1x20}
      - {series: 'repmesh_site_credibility{job="repmesh", instance="b", site="ams"}', values: 1x9 0.1x10}
      - {series: 'repmesh_site_credibility{job="repmesh", instance="c", site="ams"}', values: 1x20}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x30}
    alert_rule_test:
      - {alertname: RepmeshSiteDiscredited, eval_time: 9m}
      - alertname: RepmeshSiteDiscredited
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, site: ams}
            exp_annotations:
              summary: "The seats at ams have little credibility. It may be captured."

  - name: a surge of blocks is told at once, and a restart or one node's word is none
    interval: 1m
    input_series:
      - {series: 'repmesh_blocks_begun_total{job="repmesh", instance="a"}', values: 0+5x59 3300x20}
      - {series: 'repmesh_blocks_begun_total{job="repmesh", instance="b"}', values: 9000+5x29 0+5x29 3150x20}
      - {series: 'repmesh_blocks_begun_total{job="repmesh", instance="c"}', values: 0x29 90000x50}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x80}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x80}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x80}
    alert_rule_test:
      - {alertname: RepmeshBlockSurge, eval_time: 31m}
      - alertname: RepmeshBlockSurge
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh}
            exp_annotations:
              summary: "Far more blocks begin than usual. Run: repmesh blocks. If a rule is at fault: repmesh policy pause"
      - {alertname: RepmeshBlockSurge, eval_time: 70m}

  - name: a mesh that always blocks much has no surge
    interval: 1m
    input_series:
      - {series: 'repmesh_blocks_begun_total{job="repmesh", instance="a"}', values: 0+500x400}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x400}
    alert_rule_test:
      - {alertname: RepmeshBlockSurge, eval_time: 10m}
      - {alertname: RepmeshBlockSurge, eval_time: 40m}
      - {alertname: RepmeshBlockSurge, eval_time: 390m}

  - name: a pause and a promotion are told while they last
    interval: 1m
    input_series:
      - {series: 'repmesh_policy_paused{job="repmesh", instance="a"}', values: 0 1 0 0}
      - {series: 'repmesh_policy_promoted{job="repmesh", instance="a"}', values: 0 0 1 0}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x3}
    alert_rule_test:
      - alertname: RepmeshBlocksPaused
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "The policy has paused new blocks. See who did: repmesh policy list"
      - {alertname: RepmeshBlocksPaused, eval_time: 2m}
      - alertname: RepmeshWatchesPromoted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "The policy lets a few sites block without a quorum. See who did: repmesh policy list"
      - {alertname: RepmeshWatchesPromoted, eval_time: 3m}

  - name: an outlier is told once most nodes see one
    interval: 1m
    input_series:
      - {series: 'repmesh_outliers{job="repmesh", instance="a"}', values: 1x9}
      - {series: 'repmesh_outliers{job="repmesh", instance="b"}', values: 0x4 1x4}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x9}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x9}
    alert_rule_test:
      - {alertname: RepmeshOutlier, eval_time: 4m}
      - alertname: RepmeshOutlier
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "A seat behaves unlike the rest, and may be captured. Run: repmesh reporters --outliers"

  - name: a shared mistake is told once most fresh nodes see it, and until it is over
    interval: 1m
    input_series:
      - {series: 'repmesh_shared_errors{job="repmesh", instance="a"}', values: 115x30}
      - {series: 'repmesh_shared_errors{job="repmesh", instance="b"}', values: 0x9 115x10 0x10}
      - {series: 'repmesh_shared_errors{job="repmesh", instance="c"}', values: 0x30}
      - {series: 'repmesh_shared_errors{job="repmesh", instance="d"}', values: 115x30}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="d", state="fresh"}', values: 0x30}
    alert_rule_test:
      - {alertname: RepmeshSharedMistake, eval_time: 9m}
      - alertname: RepmeshSharedMistake
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "More seats share a mistake than can be liars. Look for spoofed traffic or a faulty rule."
      - {alertname: RepmeshSharedMistake, eval_time: 22m}

  - name: the memory for blocks is told before posts are refused, and one node cannot raise that
    interval: 1m
    input_series:
      - {series: 'repmesh_block_memory_ratio{job="repmesh", instance="a"}', values: 0.9x30}
      - {series: 'repmesh_block_memory_ratio{job="repmesh", instance="b"}', values: 0.5x9 0.7x10 0.1x10}
      - {series: 'repmesh_block_memory_ratio{job="repmesh", instance="c"}', values: 0.5x9 0.7x10 0.1x10}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 1x30}
      - {series: 'repmesh_state{job="repmesh", instance="c", state="fresh"}', values: 1x30}
    alert_rule_test:
      - {alertname: RepmeshBlockMemoryFilling, eval_time: 9m}
      - alertname: RepmeshBlockMemoryFilling
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "Blocks are filling their memory, and new accusations will get 429. Raise evidence_mib."
      - {alertname: RepmeshBlockMemoryFilling, eval_time: 22m}

  - name: a new fork is told for an hour, and an old one is not
    interval: 1m
    input_series:
      - {series: 'repmesh_forked_reporters{job="repmesh", instance="a"}', values: 1x69 2x90}
      - {series: 'repmesh_forked_reporters{job="repmesh", instance="b"}', values: 1x69 2x90}
      - {series: 'repmesh_forked_reporters{job="repmesh", instance="c"}', values: 0x160}
    alert_rule_test:
      - {alertname: RepmeshLogForked, eval_time: 65m}
      - {alertname: RepmeshLogForked, eval_time: 140m}
      - alertname: RepmeshLogForked
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh}
            exp_annotations:
              summary: "A reporter has signed two logs: its key is stolen, or runs twice. Run: repmesh reporters"

  - name: a node that misses a roster, whatever a liar claims
    interval: 1m
    input_series:
      - {series: 'repmesh_roster_version{job="repmesh", instance="a"}', values: 1x20}
      - {series: 'repmesh_roster_version{job="repmesh", instance="b"}', values: 1 2x20}
      - {series: 'repmesh_roster_version{job="repmesh", instance="c"}', values: 1 2x20}
      - {series: 'repmesh_roster_version{job="repmesh", instance="d"}', values: 1 2x20}
      - {series: 'repmesh_roster_version{job="repmesh", instance="e"}', values: 99x20}
    alert_rule_test:
      - {alertname: RepmeshRosterBehind, eval_time: 9m}
      - alertname: RepmeshRosterBehind
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "a has an old roster. Publish the new one there."

  - name: an enforcer that stays down
    interval: 1m
    input_series:
      - {series: 'repmesh_enforcer_up{job="repmesh", instance="a", enforcer="nftables"}', values: 1 0 1 0x5}
      - {series: 'repmesh_enforcer_up{job="repmesh", instance="a", enforcer="bird"}', values: 1x8}
    alert_rule_test:
      - {alertname: RepmeshEnforcerDown, eval_time: 1m}
      - alertname: RepmeshEnforcerDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a, enforcer: nftables}
            exp_annotations:
              summary: "Blocks do not reach nftables at a. Run: repmesh status"

  - name: a repair that goes on, and not a short one or a node that is stale
    interval: 1m
    input_series:
      - {series: 'repmesh_repaired{job="repmesh", instance="a"}', values: 1 0 1 0x5 1x3}
      - {series: 'repmesh_repaired{job="repmesh", instance="b"}', values: 0x12}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x12}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 0x12}
    alert_rule_test:
      - {alertname: RepmeshNotRepaired, eval_time: 4m}
      - alertname: RepmeshNotRepaired
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "a lacks pages that it should keep. Replace no other disk until it has them."
      - {alertname: RepmeshNotRepaired, eval_time: 10m}

  - name: a log that stays short of copies, and not for the time of a restart
    interval: 1m
    input_series:
      - {series: 'repmesh_logs_short_of_copies{job="repmesh", instance="a"}', values: 0 3 3 0 1x8}
      - {series: 'repmesh_logs_short_of_copies{job="repmesh", instance="b"}', values: 5x12}
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 1x12}
      - {series: 'repmesh_state{job="repmesh", instance="b", state="fresh"}', values: 0x12}
    alert_rule_test:
      - {alertname: RepmeshTooFewCopies, eval_time: 8m}
      - alertname: RepmeshTooFewCopies
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a}
            exp_annotations:
              summary: "a finds too few copies of a log, or none. Keep every disk. Run: repmesh status"

  - name: a device that is too small
    interval: 1m
    input_series:
      - {series: 'repmesh_enforcer_over_cap{job="repmesh", instance="a", enforcer="nftables"}', values: 0x4 70x20}
    alert_rule_test:
      - {alertname: RepmeshEnforcerOverCap, eval_time: 14m}
      - alertname: RepmeshEnforcerOverCap
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a, enforcer: nftables}
            exp_annotations:
              summary: "The cap of nftables at a leaves blocks out. Raise it if the device has room."

  - name: an allowlist that stays unreadable
    interval: 1m
    input_series:
      - {series: 'repmesh_allowlist_broken{job="repmesh", instance="a"}', values: 0 1 0 1x5}
    alert_rule_test:
      - {alertname: RepmeshAllowlistBroken, eval_time: 1m}
      - alertname: RepmeshAllowlistBroken
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: a}
            exp_annotations:
              summary: "a cannot read its allowlist, and keeps the last good one. Run: repmesh status"

  - name: a sensor that dies, one whose IDS dies, and a node with none
    interval: 1m
    input_series:
      - {series: 'repmesh_sensor_silent_seconds{job="repmesh", instance="a", sensor="eve"}', values: 0+60x40}
      - {series: 'repmesh_sensor_idle_seconds{job="repmesh", instance="a", sensor="eve"}', values: 0+60x40}
      - {series: 'repmesh_sensor_silent_seconds{job="repmesh", instance="b", sensor="eve"}', values: 3x40}
      - {series: 'repmesh_sensor_idle_seconds{job="repmesh", instance="b", sensor="eve"}', values: 0+60x40}
      - {series: 'repmesh_sensors{job="repmesh", instance="a"}', values: 1x40}
      - {series: 'repmesh_sensors{job="repmesh", instance="c"}', values: 0x40}
    alert_rule_test:
      - {alertname: RepmeshSensorSilent, eval_time: 2m}
      - alertname: RepmeshSensorSilent
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh, instance: a, sensor: eve}
            exp_annotations:
              summary: "The sensor eve at a has stopped. Start it, or run: repmesh status --forget-sensor NAME"
      - {alertname: RepmeshSensorIdle, eval_time: 29m}
      - alertname: RepmeshSensorIdle
        eval_time: 33m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: b, sensor: eve}
            exp_annotations:
              summary: "The sensor eve at b gets no records. Look at its IDS or its routers."
      - {alertname: RepmeshNoSensor, eval_time: 14m}
      - alertname: RepmeshNoSensor
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh, instance: c}
            exp_annotations:
              summary: "No sensor has called c. If it is only to enforce, silence this."

  - name: the fleet, by the word of a node that is stale at first
    interval: 1m
    input_series:
      - {series: 'repmesh_state{job="repmesh", instance="a", state="fresh"}', values: 0x19 1x1500}
      - {series: 'repmesh_fleet_sensors{job="repmesh", instance="a", condition="alive"}', values: 7x1520}
      - {series: 'repmesh_fleet_sensors{job="repmesh", instance="a", condition="silent"}', values: 2x1520}
      - {series: 'repmesh_fleet_sensors{job="repmesh", instance="a", condition="idle"}', values: 1x1520}
      - {series: 'repmesh_fleet_sensors{job="repmesh", instance="a", condition="none"}', values: 20x1520}
      - {series: 'repmesh_fleet_enforcers_broken{job="repmesh", instance="a"}', values: 1x1520}
      - {series: 'repmesh_fleet_nodes{job="repmesh", instance="a", condition="fresh"}', values: 30x1520}
      - {series: 'repmesh_fleet_nodes{job="repmesh", instance="a", condition="silent"}', values: 0x59 1x1460}
      - {series: 'repmesh_fleet_unready{job="repmesh", instance="a"}', values: 0x59 7x1460}
      - {series: 'repmesh_fleet_versions{job="repmesh", instance="a"}', values: 2x1520}
    alert_rule_test:
      - {alertname: RepmeshFleetSensorsDown, eval_time: 19m}
      - alertname: RepmeshFleetSensorsDown
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: critical, job: repmesh}
            exp_annotations:
              summary: "Over a fifth of the sensors are silent or idle. Run: repmesh status --fleet"
      - {alertname: RepmeshFleetEnforcersDown, eval_time: 19m}
      - alertname: RepmeshFleetEnforcersDown
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "Some seats say that an enforcer is broken. Run: repmesh status --fleet"
      - {alertname: RepmeshFleetNotFresh, eval_time: 70m}
      - alertname: RepmeshFleetNotFresh
        eval_time: 76m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "Some seats are silent, stale or syncing. Run: repmesh status --fleet"
      - {alertname: RepmeshFleetNotReady, eval_time: 70m}
      - alertname: RepmeshFleetNotReady
        eval_time: 76m
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "Some seats are not ready, as when a new roster needs a restart. Run: repmesh status --fleet"
      - {alertname: RepmeshVersionsDiffer, eval_time: 23h}
      - alertname: RepmeshVersionsDiffer
        eval_time: 25h
        exp_alerts:
          - exp_labels: {severity: warning, job: repmesh}
            exp_annotations:
              summary: "The seats have run different versions for a day. Run: repmesh status --fleet"
