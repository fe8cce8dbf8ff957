# These expect the scrape job to be named quorate, as in prometheus.yml.
groups:
  - name: quorate
    rules:
      - alert: QuoratePushesFailing
        expr: |
          sum(rate(quorate_gateway_push_seconds_count{outcome=~"refused|unknown"}[5m]))
            / sum(rate(quorate_gateway_push_seconds_count{outcome=~"accepted|refused|unknown"}[5m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of pushes are refused or end unknown. Run quorate status.

      - alert: QuorateGroupsUnavailable
        expr: max by (state) (quorate_control_groups{state=~"unavailable|closed"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Some groups have no majority, and refuse pushes and reads. Run quorate status.

      - alert: QuorateReadsFailing
        expr: |
          sum(rate(quorate_gateway_request_seconds_count{operation=~"advertise_fetch|list|fetch", outcome=~"busy|no_quorum|failed"}[5m]))
            / sum(rate(quorate_gateway_request_seconds_count{operation=~"advertise_fetch|list|fetch", outcome!="unauthenticated"}[5m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of the requests of fetches and clones fail. Run quorate status.

      - alert: QuorateRepositoriesRefusing
        expr: max by (state) (quorate_control_repositories{state=~"unavailable|unwritable"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} repositories are {{ $labels.state }}, and refuse pushes. Run quorate status."

      - alert: QuorateRepositoriesShort
        expr: max(quorate_control_repositories{state="short"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} repositories have too few copies. Run quorate status."

      - alert: QuorateControlDown
        expr: absent(quorate_control_groups)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No control is planning, so nothing moves. Pushes and reads go on. Start the controls.

      - alert: QuorateProcessDown
        expr: up{job="quorate"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The process is down. Start it; a node that stays silent is replaced after the grace period.

      - alert: QuorateNodeSlow
        expr: count by (peer) (quorate_transport_slow_peer == 1) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Several processes find {{ $labels.peer }} slow, and other nodes serve in its place. Run quorate status."

      - alert: QuoratePushesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(quorate_gateway_push_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The slowest 1% of pushes take over 250 ms. Look at the disks and at the hottest references.

      - alert: QuorateOverloaded
        expr: rate(quorate_gateway_busy_total[5m]) > 0 or rate(quorate_coordinator_overloads_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The process keeps refusing work for want of room. Add gateways or nodes, or raise the limits.

      - alert: QuorateRepositoryHeldBack
        expr: sum(rate(quorate_gateway_waited_seconds_total[5m])) > 10
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Requests keep waiting for their turn. quorate status names the busiest repositories.

      - alert: QuorateRepairStuck
        # A repair that keeps failing rests outside the backlog.
        expr: |
          min_over_time(quorate_repair_backlog[10m]) > 0 and deriv(quorate_repair_backlog[10m]) >= 0
            or max(quorate_control_overdue) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Stale replicas are not getting fewer, or maintenance keeps failing. Run quorate status.

      - alert: QuorateReplicaWrong
        expr: increase(quorate_replica_wrong_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A replica was outvoted or damaged, and is repaired from its peers. Check the disk and the memory.

      - alert: QuorateDiskFailing
        expr: increase(quorate_store_sync_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The node cannot write its log. Mend the disk, or drain the node.

      - alert: QuorateDiskSlow
        expr: histogram_quantile(0.99, rate(quorate_store_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Syncs take over 100 ms. Pushes do not wait for one slow disk, but they do for two.

      - alert: QuorateDiskFilling
        expr: |
          (quorate_store_free_bytes < 5e9 or predict_linear(quorate_store_free_bytes[6h], 86400) < 0)
            and on (instance) quorate_build_info{role="node"}
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The disk is nearly full, or will be in a day. Add nodes, or lower this one's weight.

      - alert: QuorateFollowerBehind
        expr: max(quorate_follower_lag_seconds) > 60
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A follower is over a minute behind its primary. Run quorate status there.

      - alert: QuorateWebhookEventsLost
        expr: increase(quorate_webhook_gaps_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: Events left history before a post-receive webhook took them. The node's log names the repository.

      # A gateway tries a sweep that could not begin again within the hour. A family that is passed over counts only once a day.
      - alert: QuorateLFSNotSwept
        expr: increase(quorate_lfs_sweep_failures_total[90m]) > 0
        for: 4h
        labels: {severity: ticket}
        annotations:
          summary: Sweeps of Git LFS keep failing, as after every gateway's machine has restarted. The gateway's log says what to do.

      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The certificate ends within 30 days, or cannot be read. Run quorate renew.
