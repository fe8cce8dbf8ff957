# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]

tests:
  - name: lost races are not failures, but refusals are
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_push_seconds_count{outcome="accepted"}', values: 0+100x30}
      - {series: 'quorate_gateway_push_seconds_count{outcome="stale"}', values: 0+900x30}
      - {series: 'quorate_gateway_push_seconds_count{outcome="refused"}', values: 0x15 50+50x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuoratePushesFailing, exp_alerts: []}
      - eval_time: 22m
        alertname: QuoratePushesFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 1% of pushes are refused or end unknown. Run quorate status.

  - name: a storm of lost races does not hide refusals
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_push_seconds_count{outcome="accepted"}', values: 0+100x30}
      - {series: 'quorate_gateway_push_seconds_count{outcome="stale"}', values: 0+90000x30}
      - {series: 'quorate_gateway_push_seconds_count{outcome="refused"}', values: 0+10x30}
    alert_rule_test:
      - eval_time: 15m
        alertname: QuoratePushesFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 1% of pushes are refused or end unknown. Run quorate status.

  - name: a node is slow if more than one process says so
    interval: 1m
    input_series:
      - {series: 'quorate_transport_slow_peer{instance="a", peer="node1", cause="disk"}', values: 1x30}
      - {series: 'quorate_transport_slow_peer{instance="b", peer="node1", cause="disk"}', values: 1x30}
      - {series: 'quorate_transport_slow_peer{instance="a", peer="node2", cause="network"}', values: 1x30}
    alert_rule_test:
      - eval_time: 15m
        alertname: QuorateNodeSlow
        exp_alerts:
          - exp_labels: {severity: ticket, peer: node1}
            exp_annotations:
              summary: Several processes find node1 slow, and other nodes serve in its place. Run quorate status.

  - name: moving groups are available
    interval: 1m
    input_series:
      - {series: 'quorate_control_groups{state="moving"}', values: 40x30}
      - {series: 'quorate_control_groups{state="unavailable"}', values: 0x15 3x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateGroupsUnavailable, exp_alerts: []}
      - eval_time: 18m
        alertname: QuorateGroupsUnavailable
        exp_alerts:
          - exp_labels: {severity: page, state: unavailable}
            exp_annotations:
              summary: Some groups have no majority, and refuse pushes and reads. Run quorate status.

  - name: a change of planner is no outage
    interval: 1m
    input_series:
      - {series: 'quorate_control_groups{state="moving"}', values: 0x5 stale _ 0x7 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: QuorateControlDown, exp_alerts: []}
      - eval_time: 23m
        alertname: QuorateControlDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No control is planning, so nothing moves. Pushes and reads go on. Start the controls.

  - name: a restart is no outage
    interval: 1m
    input_series:
      - {series: 'up{job="quorate", instance="db1"}', values: 1x5 0 0 1x7 0x14}
    alert_rule_test:
      - {eval_time: 8m, alertname: QuorateProcessDown, exp_alerts: []}
      - eval_time: 23m
        alertname: QuorateProcessDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: quorate, instance: db1}
            exp_annotations:
              summary: The process is down. Start it; a node that stays silent is replaced after the grace period.

  - name: one push in ten turns slow
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_push_seconds_bucket{le="0.016"}', values: 0+100x15 1590+90x14}
      - {series: 'quorate_gateway_push_seconds_bucket{le="1.024"}', values: 0+100x30}
      - {series: 'quorate_gateway_push_seconds_bucket{le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuoratePushesSlow, exp_alerts: []}
      - eval_time: 30m
        alertname: QuoratePushesSlow
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The slowest 1% of pushes take over 250 ms. Look at the disks and at the hottest references.

  - name: a coordinator keeps refusing
    interval: 1m
    input_series:
      - {series: 'quorate_coordinator_overloads_total{instance="db1"}', values: 0x15 5+5x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateOverloaded, exp_alerts: []}
      - eval_time: 28m
        alertname: QuorateOverloaded
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: The process keeps refusing work for want of room. Add gateways or nodes, or raise the limits.

  - name: a backlog falls, and then stops falling
    interval: 1m
    input_series:
      - {series: 'quorate_repair_backlog{instance="db1"}', values: 5000-100x15 3500x30}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateRepairStuck, exp_alerts: []}
      - eval_time: 35m
        alertname: QuorateRepairStuck
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: Stale replicas are not getting fewer, or maintenance keeps failing. Run quorate status.

  - name: one wrong replica is enough
    interval: 1m
    input_series:
      - {series: 'quorate_replica_wrong_total{instance="db1"}', values: 0x15 1x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateReplicaWrong, exp_alerts: []}
      - eval_time: 17m
        alertname: QuorateReplicaWrong
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: A replica was outvoted or damaged, and is repaired from its peers. Check the disk and the memory.

  - name: one failed sync is enough
    interval: 1m
    input_series:
      - {series: 'quorate_store_sync_failures_total{instance="db1"}', values: 0x15 1x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateDiskFailing, exp_alerts: []}
      - eval_time: 17m
        alertname: QuorateDiskFailing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: The node cannot write its log. Mend the disk, or drain the node.

  - name: one sync in ten turns slow
    interval: 1m
    input_series:
      - {series: 'quorate_store_sync_seconds_bucket{instance="db1", le="0.004"}', values: 0+100x15 1590+90x14}
      - {series: 'quorate_store_sync_seconds_bucket{instance="db1", le="0.512"}', values: 0+100x30}
      - {series: 'quorate_store_sync_seconds_bucket{instance="db1", le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateDiskSlow, exp_alerts: []}
      - eval_time: 30m
        alertname: QuorateDiskSlow
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: Syncs take over 100 ms. Pushes do not wait for one slow disk, but they do for two.

  - name: a disk starts to fill, and a gateway has none
    interval: 1m
    input_series:
      - {series: 'quorate_store_free_bytes{instance="db1"}', values: 100e9x60 99e9-1e9x60}
      - {series: 'quorate_build_info{instance="db1", role="node"}', values: 1x120}
      - {series: 'quorate_store_free_bytes{instance="edge"}', values: 0x120}
      - {series: 'quorate_build_info{instance="edge", role="gateway"}', values: 1x120}
    alert_rule_test:
      - {eval_time: 60m, alertname: QuorateDiskFilling, exp_alerts: []}
      - eval_time: 110m
        alertname: QuorateDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: The disk is nearly full, or will be in a day. Add nodes, or lower this one's weight.

  - name: a certificate comes within 30 days of its end
    interval: 1m
    input_series:
      - {series: 'quorate_certificate_expiry_timestamp_seconds{instance="db1"}', values: 2592960x30}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateCertificateExpiring, exp_alerts: []}
      - eval_time: 23m
        alertname: QuorateCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: db1}
            exp_annotations:
              summary: The certificate ends within 30 days, or cannot be read. Run quorate renew.

  - name: Git's first request and a missing repository are not failures, but busy is
    interval: 1m
    input_series:
      - {series: 'quorate_gateway_request_seconds_count{operation="fetch", outcome="ok"}', values: 0+100x30}
      - {series: 'quorate_gateway_request_seconds_count{operation="advertise_fetch", outcome="unauthenticated"}', values: 0+9000x30}
      - {series: 'quorate_gateway_request_seconds_count{operation="advertise_fetch", outcome="rejected"}', values: 0+100x30}
      - {series: 'quorate_gateway_request_seconds_count{operation="fetch", outcome="busy"}', values: 0x15 9+9x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateReadsFailing, exp_alerts: []}
      - eval_time: 22m
        alertname: QuorateReadsFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 1% of the requests of fetches and clones fail. Run quorate status.

  - name: a copy is missing for long, and then a second cannot write
    interval: 1m
    input_series:
      - {series: 'quorate_control_repositories{state="short"}', values: 4900x40}
      - {series: 'quorate_control_repositories{state="unwritable"}', values: 0x35 12x5}
    alert_rule_test:
      - {eval_time: 20m, alertname: QuorateRepositoriesShort, exp_alerts: []}
      - {eval_time: 35m, alertname: QuorateRepositoriesRefusing, exp_alerts: []}
      - eval_time: 35m
        alertname: QuorateRepositoriesShort
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: 4900 repositories have too few copies. Run quorate status.
      - eval_time: 39m
        alertname: QuorateRepositoriesRefusing
        exp_alerts:
          - exp_labels: {severity: page, state: unwritable}
            exp_annotations:
              summary: 12 repositories are unwritable, and refuse pushes. Run quorate status.

  - name: fifty requests wait at any time
    interval: 1m
    input_series:
      - {series: 'quorate_jobs_wait_seconds_sum{class="maintenance"}', values: 0+9000x40}
      - {series: 'quorate_gateway_waited_seconds_total', values: 0x20 3000+3000x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: QuorateRepositoryHeldBack, exp_alerts: []}
      - eval_time: 40m
        alertname: QuorateRepositoryHeldBack
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Requests keep waiting for their turn. quorate status names the busiest repositories.

  - name: one gap in a webhook's events is enough
    interval: 1m
    input_series:
      - {series: quorate_webhook_gaps_total, values: 0x15 1x14}
    alert_rule_test:
      - {eval_time: 15m, alertname: QuorateWebhookEventsLost, exp_alerts: []}
      - eval_time: 17m
        alertname: QuorateWebhookEventsLost
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Events left history before a post-receive webhook took them. The node's log names the repository.

  - name: sweeps that fail every hour, and one that passes over a family
    interval: 5m
    input_series:
      - {series: 'quorate_lfs_sweep_failures_total{instance="stopped"}', values: 0x11 1x11 2x11 3x11 4x11 5x11 6x11}
      - {series: 'quorate_lfs_sweep_failures_total{instance="once"}', values: 0x11 1x71}
    alert_rule_test:
      - {eval_time: 2h, alertname: QuorateLFSNotSwept, exp_alerts: []}
      - eval_time: 6h
        alertname: QuorateLFSNotSwept
        exp_alerts:
          - exp_labels: {severity: ticket, instance: stopped}
            exp_annotations:
              summary: Sweeps of Git LFS keep failing, as after every gateway's machine has restarted. The gateway's log says what to do.

  - name: a follower's link is cut
    interval: 1m
    input_series:
      - {series: quorate_follower_lag_seconds, values: 0.5x10 60+60x10}
    alert_rule_test:
      - {eval_time: 12m, alertname: QuorateFollowerBehind, exp_alerts: []}
      - eval_time: 15m
        alertname: QuorateFollowerBehind
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A follower is over a minute behind its primary. Run quorate status there.
