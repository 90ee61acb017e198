# promtool test rules monitoring/alerts.test.yml
# Each test has a series that must raise its alert, and shows a time or a series that must not.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: one group waits, one vanishes and one serves
    interval: 1m
    input_series:
      - series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}'
        values: 1x4 0x20
      - series: 'viewq_group_ready{job="viewq", instance="n2", group="1"}'
        values: 1x4 stale
      - series: 'viewq_group_ready{job="viewq", instance="n1", group="2"}'
        values: 1x25
      - series: 'viewq_group_ready{job="viewq", instance="n3", group="2"}'
        values: 0x25
    alert_rule_test:
      - { alertname: ViewqGroupsNotServing, eval_time: 5m }
      - alertname: ViewqGroupsNotServing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: viewq, severity: critical }
            exp_annotations:
              summary: "2 group(s) do not serve, so their zones are at a standstill."

  - name: a group of five falls to four, then to three; a group of one is as safe as it can be
    interval: 1m
    input_series:
      - series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}'
        values: 1x20
      - series: 'viewq_group_ready{job="viewq", instance="n2", group="0"}'
        values: 1x20
      - series: 'viewq_group_ready{job="viewq", instance="n3", group="0"}'
        values: 1x20
      - series: 'viewq_group_ready{job="viewq", instance="n4", group="0"}'
        values: 1x9 0x10
      - series: 'viewq_group_replicas{job="viewq", instance="n1", group="0"}'
        values: 5x20
      - series: 'viewq_group_ready{job="viewq", instance="n1", group="1"}'
        values: 1x20
      - series: 'viewq_group_replicas{job="viewq", instance="n1", group="1"}'
        values: 1x20
    alert_rule_test:
      - { alertname: ViewqGroupsAtRisk, eval_time: 9m }
      - alertname: ViewqGroupsAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: viewq, severity: critical }
            exp_annotations:
              summary: "1 group(s) would stop at one more failure."

  - name: a replica fails to apply an entry
    interval: 1m
    input_series:
      - { series: 'viewq_group_stopped{job="viewq", instance="n1", group="0"}', values: 0x9 }
      - series: 'viewq_group_stopped{job="viewq", instance="n1", group="7", position="12345678", cause="Violation: a row is missing"}'
        values: _x5 1x4
    alert_rule_test:
      - { alertname: ViewqReplicaStopped, eval_time: 4m }
      - alertname: ViewqReplicaStopped
        eval_time: 6m
        exp_alerts:
          - exp_labels:
              { job: viewq, instance: n1, group: "7", position: "12345678", cause: "Violation: a row is missing", severity: critical }
            exp_annotations:
              summary: "n1 has stopped its replica of group 7 at position 12345678: Violation: a row is missing"

  - name: a link breaks in a group of three
    interval: 1m
    input_series:
      - { series: 'viewq_group_replicas{job="viewq", instance="n1", group="0"}', values: 3x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n2", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n3", group="0"}', values: 1x20 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n1", group="0"}', values: 0x9 1x10 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n2", group="0"}', values: 0x9 1x10 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n3", group="0"}', values: 0x20 }
    alert_rule_test:
      - { alertname: ViewqGroupsAtRisk, eval_time: 9m }
      - alertname: ViewqGroupsAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: viewq, severity: critical }
            exp_annotations:
              summary: "1 group(s) would stop at one more failure."

  - name: in a group of five, two links of one replica break, and then a link between two others
    interval: 1m
    input_series:
      - { series: 'viewq_group_replicas{job="viewq", instance="n1", group="0"}', values: 5x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n2", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n3", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n4", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n5", group="0"}', values: 1x20 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n1", group="0"}', values: 2x20 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n2", group="0"}', values: 1x20 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n3", group="0"}', values: 1x20 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n4", group="0"}', values: 0x9 1x10 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n5", group="0"}', values: 0x9 1x10 }
    alert_rule_test:
      - { alertname: ViewqGroupsAtRisk, eval_time: 9m }
      - alertname: ViewqGroupsAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: viewq, severity: critical }
            exp_annotations:
              summary: "1 group(s) would stop at one more failure."

  - name: in a group of five, one replica is cut off from all, and then a link between two others breaks
    interval: 1m
    input_series:
      - { series: 'viewq_group_replicas{job="viewq", instance="n1", group="0"}', values: 5x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n2", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n3", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n4", group="0"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n5", group="0"}', values: 0x20 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n1", group="0"}', values: 0x9 1x10 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n2", group="0"}', values: 0x9 1x10 }
      - { series: 'viewq_group_suspected_members{job="viewq", instance="n5", group="0"}', values: 4x20 }
    alert_rule_test:
      - { alertname: ViewqGroupsAtRisk, eval_time: 9m }
      - alertname: ViewqGroupsAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: viewq, severity: critical }
            exp_annotations:
              summary: "1 group(s) would stop at one more failure."

  - name: a node is down, and so is another service
    interval: 1m
    input_series:
      - series: 'up{job="viewq", instance="n1"}'
        values: 1 0 1 0x9
      - series: 'up{job="other", instance="x"}'
        values: 0x12
    alert_rule_test:
      - { alertname: ViewqNodeDown, eval_time: 4m }
      - alertname: ViewqNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "n1 cannot be scraped."

  - name: a node does not catch up
    interval: 1m
    input_series:
      - series: 'viewq_ready{job="viewq", instance="n1"}'
        values: 0x20
      - series: 'viewq_ready{job="viewq", instance="n2"}'
        values: 1x20
    alert_rule_test:
      - { alertname: ViewqNodeNotReady, eval_time: 14m }
      - alertname: ViewqNodeNotReady
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "n1 runs, but has not caught up in 15 minutes."

  - name: a node stalls once, and later again and again
    interval: 1m
    input_series:
      - series: 'viewq_stuck{job="viewq", instance="n1"}'
        values: 0x4 1 0x9 1 0 1 1 0
    alert_rule_test:
      - { alertname: ViewqNodeStuck, eval_time: 7m }
      - alertname: ViewqNodeStuck
        eval_time: 18m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "The disk or a thread of n1 keeps stalling."

  - name: a node restarts three times
    interval: 1m
    input_series:
      - series: 'process_start_time_seconds{job="viewq", instance="n1"}'
        values: 1 1 2 2 3 3 4 4
    alert_rule_test:
      - { alertname: ViewqNodeRestarting, eval_time: 5m }
      - alertname: ViewqNodeRestarting
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "n1 has started 3 times in 30 minutes."

  - name: views keep changing in one group, while a blank replica catches up in another
    interval: 1m
    input_series:
      - series: 'viewq_group_view{job="viewq", instance="n1", group="0"}'
        values: 5x14 5+4x30
      - series: 'viewq_group_view{job="viewq", instance="n1", group="1"}'
        values: 900x45
      - series: 'viewq_group_view{job="viewq", instance="n2", group="1"}'
        values: 0+20x45
    alert_rule_test:
      - { alertname: ViewqViewsChurning, eval_time: 20m }
      - alertname: ViewqViewsChurning
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "1 group(s) keep changing their view."

  - name: a disk runs low
    interval: 1m
    input_series:
      - series: 'viewq_disk_low{job="viewq", instance="n1"}'
        values: 0 0 1x5
    alert_rule_test:
      - { alertname: ViewqDiskLow, eval_time: 2m }
      - alertname: ViewqDiskLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: critical }
            exp_annotations:
              summary: "n1 is short of disk space, and refuses enqueues."

  - name: all nodes of one cluster stay down, and all of one group in another
    interval: 1m
    input_series:
      - series: 'up{job="viewq-a", instance="n1"}'
        values: 1x4 0x480
      - series: 'viewq_group_ready{job="viewq-a", instance="n1", group="0"}'
        values: 1x4 stale
      - series: 'viewq_groups{job="viewq-b", instance="n1"}'
        values: 2x485
      - series: 'viewq_group_ready{job="viewq-b", instance="n1", group="0"}'
        values: 1x485
      - series: 'viewq_group_ready{job="viewq-b", instance="n2", group="1"}'
        values: 1x4 stale
    alert_rule_test:
      - { alertname: ViewqGroupsNotServing, eval_time: 4m }
      - alertname: ViewqGroupsNotServing
        eval_time: 8h
        exp_alerts:
          - exp_labels: { job: viewq-a, severity: critical }
            exp_annotations:
              summary: "No node can be scraped, so all zones may be at a standstill."
          - exp_labels: { job: viewq-b, severity: critical }
            exp_annotations:
              summary: "1 group(s) do not serve, so their zones are at a standstill."

  - name: one node is fenced for a moment, and one until an operator decides
    interval: 1m
    input_series:
      - series: 'viewq_fenced{job="viewq", instance="n1"}'
        values: 0 1x5
      - series: 'viewq_fenced{job="viewq", instance="n2"}'
        values: 0 0 0 1 0 0
    alert_rule_test:
      - alertname: ViewqNodeFenced
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: critical }
            exp_annotations:
              summary: "n1 is fenced, since the directory was recovered without it."

  - name: a node sets its data aside, and an operator deletes that later
    interval: 1m
    input_series:
      - series: 'viewq_data_set_aside{job="viewq", instance="n1"}'
        values: 0 0 1x3 0x3
      - series: 'viewq_data_set_aside{job="viewq", instance="n2"}'
        values: 0x9
    alert_rule_test:
      - { alertname: ViewqDataSetAside, eval_time: 1m }
      - alertname: ViewqDataSetAside
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "n1 did not trust its data, and has set it aside."
      - { alertname: ViewqDataSetAside, eval_time: 7m }

  - name: one site's backups stop, and a new node of another has heard of none
    interval: 5m
    input_series:
      - series: 'viewq_last_backup_seconds{job="viewq", instance="n1", site="wh01"}'
        values: 1x400
      - series: 'viewq_last_backup_seconds{job="viewq", instance="n4", site="wh02"}'
        values: 1x300 86400x100
      - series: 'viewq_last_backup_seconds{job="viewq", instance="n5", site="wh02"}'
        values: 0x400
    alert_rule_test:
      - { alertname: ViewqBackupOld, eval_time: 29h }
      - alertname: ViewqBackupOld
        eval_time: 32h
        exp_alerts:
          - exp_labels: { job: viewq, site: wh01, severity: warning }
            exp_annotations:
              summary: "wh01 has no whole backup of the last day."

  - name: one disk fills fast and one slowly
    interval: 1m
    input_series:
      - series: 'viewq_disk_spare_bytes{job="viewq", instance="n1"}'
        values: 4000-10x120
      - series: 'viewq_disk_spare_bytes{job="viewq", instance="n2"}'
        values: 4000-1x120
    alert_rule_test:
      - { alertname: ViewqDiskFilling, eval_time: 20m }
      - alertname: ViewqDiskFilling
        eval_time: 1h
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "At this rate n1 refuses enqueues within 8 hours."

  - name: one heap stays full, and one is collected
    interval: 1m
    input_series:
      - series: 'jvm_heap_used_bytes{job="viewq", instance="n1"}'
        values: 90x15
      - series: 'jvm_heap_max_bytes{job="viewq", instance="n1"}'
        values: 100x15
      - series: 'jvm_heap_used_bytes{job="viewq", instance="n2"}'
        values: 95x4 20 95x9
      - series: 'jvm_heap_max_bytes{job="viewq", instance="n2"}'
        values: 100x15
    alert_rule_test:
      - { alertname: ViewqHeapFull, eval_time: 4m }
      - alertname: ViewqHeapFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "The heap of n1 stays over 85% full."

  - name: overload begins; stale tokens are no refusals, and pings no work
    interval: 1m
    input_series:
      - series: 'viewq_request_duration_seconds_count{job="viewq", verb="claim", outcome="ok"}'
        values: 0+600x30
      - series: 'viewq_request_duration_seconds_count{job="viewq", verb="complete", outcome="stale_token"}'
        values: 0+300x30
      - series: 'viewq_request_duration_seconds_count{job="viewq", verb="describe_cluster", outcome="ok"}'
        values: 0+99000x30
      - series: 'viewq_request_duration_seconds_count{job="viewq", verb="enqueue", outcome="overloaded"}'
        values: 0x9 0+100x20
    alert_rule_test:
      - { alertname: ViewqRequestsRefused, eval_time: 9m }
      - alertname: ViewqRequestsRefused
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "10% of requests have to be sent again."

  - name: completions turn slow; waiting claims are meant to be
    interval: 1m
    input_series:
      - series: 'viewq_request_duration_seconds_bucket{job="viewq", verb="complete", le="0.25"}'
        values: 0+100x14 1450+50x20
      - series: 'viewq_request_duration_seconds_bucket{job="viewq", verb="complete", le="0.5"}'
        values: 0+100x35
      - series: 'viewq_request_duration_seconds_bucket{job="viewq", verb="complete", le="+Inf"}'
        values: 0+100x35
      - series: 'viewq_request_duration_seconds_bucket{job="viewq", verb="waiting_claim", le="0.25"}'
        values: 0x35
      - series: 'viewq_request_duration_seconds_bucket{job="viewq", verb="waiting_claim", le="0.5"}'
        values: 0+100x35
      - series: 'viewq_request_duration_seconds_bucket{job="viewq", verb="waiting_claim", le="+Inf"}'
        values: 0+100x35
    alert_rule_test:
      - { alertname: ViewqRequestsSlow, eval_time: 14m }
      - alertname: ViewqRequestsSlow
        eval_time: 32m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "One in a hundred of the devices' requests takes over 250 ms."

  - name: a certificate comes within 30 days of its end after ten minutes
    interval: 1m
    input_series:
      - series: 'viewq_certificate_expiry_seconds{job="viewq", instance="n1"}'
        values: 2592600x15
    alert_rule_test:
      - { alertname: ViewqCertificateExpiring, eval_time: 9m }
      - alertname: ViewqCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n1, severity: warning }
            exp_annotations:
              summary: "The certificate of n1 ends within 30 days."

  - name: the directory loses one replica of three, then another
    interval: 1m
    input_series:
      - series: 'viewq_directory_ready{job="viewq", instance="n1"}'
        values: 1x20
      - series: 'viewq_directory_ready{job="viewq", instance="n2"}'
        values: 1x9 0x10
      - series: 'viewq_directory_replicas{job="viewq", instance="n1"}'
        values: 3x20
    alert_rule_test:
      - { alertname: ViewqDirectoryDown, eval_time: 9m }
      - alertname: ViewqDirectoryDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "The directory has no majority, so no node can be changed and no token revoked."

  - name: replicas move for an hour, and then no more, beside a node with an old map
    interval: 1m
    input_series:
      - series: 'viewq_moves_left{job="viewq", instance="n1"}'
        values: 64-1x60 4x70
      - series: 'viewq_map_version{job="viewq", instance="n1"}'
        values: 1+1x60 61x70
      - series: 'viewq_moves_left{job="viewq", instance="n2"}'
        values: 0x131
      - series: 'viewq_map_version{job="viewq", instance="n2"}'
        values: 0x131
    alert_rule_test:
      - { alertname: ViewqMovesStuck, eval_time: 110m }
      - alertname: ViewqMovesStuck
        eval_time: 125m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "4 replica(s) have yet to move, and none has in an hour."

  - name: moves are called off and begun again, and none ends
    interval: 1m
    input_series:
      - series: 'viewq_moves_left{job="viewq", instance="n1"}'
        values: 16x70
      - series: 'viewq_map_version{job="viewq", instance="n1"}'
        values: 1+24x70
    alert_rule_test:
      - alertname: ViewqMovesStuck
        eval_time: 65m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "16 replica(s) have yet to move, and none has in an hour."

  - name: tasks are stranded, and a replica that is behind has stale counts
    interval: 1m
    input_series:
      - series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}'
        values: 1x40
      - series: 'viewq_group_ready{job="viewq", instance="n2", group="0"}'
        values: 0x40
      - series: 'viewq_group_overdue_tasks{job="viewq", instance="n1", group="0"}'
        values: 1x9 0 2x30
      - series: 'viewq_group_overdue_tasks{job="viewq", instance="n2", group="0"}'
        values: 7x40
      - series: 'viewq_group_dead_tasks{job="viewq", instance="n1", group="0"}'
        values: 0x9 1x30
      - series: 'viewq_group_dead_tasks{job="viewq", instance="n2", group="0"}'
        values: 7x40
      - series: 'viewq_group_requeue_delay_seconds{job="viewq", instance="n1", group="0"}'
        values: 15x9 61x30
      - series: 'viewq_group_requeue_delay_seconds{job="viewq", instance="n2", group="0"}'
        values: 600x40
      - series: 'viewq_queue_crash_looping_tasks{job="viewq", instance="n1", zone="z", queue="q"}'
        values: _x10 1x30
    alert_rule_test:
      - { alertname: ViewqRequeuesDelayed, eval_time: 9m }
      - alertname: ViewqRequeuesDelayed
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: viewq, group: "0", severity: warning }
            exp_annotations:
              summary: "Group 0 requeues no task, since a node refuses or delays holders."
      - { alertname: ViewqTasksOverdue, eval_time: 20m }
      - alertname: ViewqTasksOverdue
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: viewq, severity: info }
            exp_annotations:
              summary: "2 task(s) are overdue, and keep their locks."
      - { alertname: ViewqTasksCrashLooping, eval_time: 9m }
      - alertname: ViewqTasksCrashLooping
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: viewq, severity: warning }
            exp_annotations:
              summary: "1 task(s) are held by a device that keeps restarting."
      - { alertname: ViewqTasksDead, eval_time: 9m }
      - alertname: ViewqTasksDead
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: viewq, severity: info }
            exp_annotations:
              summary: "1 task(s) have used up their attempts."

  - name: of three sites, one is cut off from Prometheus, and later a group of another stops
    interval: 1m
    input_series:
      - { series: 'viewq_node_info{job="viewq", instance="n1", node="n1", site="a"}', values: 1x30 }
      - { series: 'viewq_groups{job="viewq", instance="n1"}', values: 4x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="a"}', values: 1x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="b"}', values: 1x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="c"}', values: 1x30 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}', values: 1x30 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="1", site="a"}', values: 1x19 0x10 }
      - { series: 'viewq_node_info{job="viewq", instance="n2", node="n2", site="b"}', values: 1x30 }
      - { series: 'viewq_groups{job="viewq", instance="n2"}', values: 4x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n2", site="a"}', values: 1x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n2", site="b"}', values: 1x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n2", site="c"}', values: 1x30 }
      - { series: 'viewq_group_ready{job="viewq", instance="n2", group="0"}', values: 1x30 }
      - { series: 'viewq_group_ready{job="viewq", instance="n2", group="2", site="b"}', values: 1x30 }
      - { series: 'viewq_node_info{job="viewq", instance="n3", node="n3", site="c"}', values: 1x4 stale }
      - { series: 'viewq_groups{job="viewq", instance="n3"}', values: 4x4 stale }
      - { series: 'viewq_site_groups{job="viewq", instance="n3", site="a"}', values: 1x4 stale }
      - { series: 'viewq_site_groups{job="viewq", instance="n3", site="b"}', values: 1x4 stale }
      - { series: 'viewq_site_groups{job="viewq", instance="n3", site="c"}', values: 1x4 stale }
      - { series: 'viewq_group_ready{job="viewq", instance="n3", group="0"}', values: 1x4 stale }
      - { series: 'viewq_group_ready{job="viewq", instance="n3", group="3", site="c"}', values: 1x4 stale }
    alert_rule_test:
      - { alertname: ViewqSiteUnreachable, eval_time: 4m }
      - { alertname: ViewqGroupsNotServing, eval_time: 15m }
      - alertname: ViewqSiteUnreachable
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: viewq, site: c, severity: warning }
            exp_annotations:
              summary: "No node of c can be scraped. It may be cut off and working, or down."
      - alertname: ViewqGroupsNotServing
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: viewq, site: a, severity: critical }
            exp_annotations:
              summary: "1 group(s) of a do not serve, so their zones are at a standstill."

  - name: only one site is scraped, and it loses its uplink
    interval: 1m
    input_series:
      - { series: 'viewq_node_info{job="viewq", instance="n1", node="n1", site="a"}', values: 1x30 }
      - { series: 'viewq_groups{job="viewq", instance="n1"}', values: 4x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="a"}', values: 1x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="b"}', values: 1x30 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="c"}', values: 1x30 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="0"}', values: 1x9 0x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n1", group="1", site="a"}', values: 1x30 }
      - { series: 'viewq_directory_ready{job="viewq", instance="n1"}', values: 1x9 0x20 }
      - { series: 'viewq_directory_replicas{job="viewq", instance="n1"}', values: 3x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 8m }
      - { expr: ALERTS, eval_time: 25m }

  - name: two nodes die, and only one stays a target; a link breaks between two others
    interval: 1m
    input_series:
      - { series: 'viewq_peer_suspected{job="viewq", instance="n1", peer="n4"}', values: 0x4 1x20 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n1", peer="n5"}', values: 0x4 1x20 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n1", peer="n2"}', values: 1x25 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n2", peer="n4"}', values: 0x4 1x20 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n2", peer="n5"}', values: 0x4 1x20 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n2", peer="n2"}', values: 0x25 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n3", peer="n4"}', values: 0x4 1x20 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n3", peer="n5"}', values: 0x4 1x20 }
      - { series: 'viewq_peer_suspected{job="viewq", instance="n3", peer="n2"}', values: 0x25 }
      - { series: 'viewq_node_info{job="viewq", instance="n4", node="n4"}', values: 1x4 stale }
      - { series: 'up{job="viewq", instance="n4"}', values: 1x4 0x20 }
    alert_rule_test:
      - { alertname: ViewqNodeMissing, eval_time: 8m }
      - alertname: ViewqNodeMissing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: viewq, peer: n5, severity: warning }
            exp_annotations:
              summary: "Most nodes that work with n5 cannot reach it."

  - name: a site is quarantined at its host, and later resumed
    interval: 1m
    input_series:
      - { series: 'viewq_node_info{job="viewq", instance="n2", node="n2", site="b"}', values: 1x12 }
      - { series: 'viewq_quarantined{job="viewq", instance="n2", site="a"}', values: 8x4 0x7 }
      - { series: 'viewq_quarantined{job="viewq", instance="n2", site="b"}', values: 0x12 }
    alert_rule_test:
      - alertname: ViewqQuarantined
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: viewq, site: a, severity: critical }
            exp_annotations:
              summary: "Zones of a were recovered, restored or promoted. They give out no task until 'viewq resume'."
      - { alertname: ViewqQuarantined, eval_time: 8m }

  - name: a site is promoted, and its old nodes confirm the fence later
    interval: 1m
    input_series:
      - { series: 'viewq_unfenced{job="viewq", instance="n4", site="a"}', values: 1x4 0x7 }
      - { series: 'viewq_unfenced{job="viewq", instance="n4", site="b"}', values: 0x12 }
    alert_rule_test:
      - alertname: ViewqUnfenced
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: viewq, site: a, severity: critical }
            exp_annotations:
              summary: "The old nodes of a may still give out tasks, since they are not fenced."
      - { alertname: ViewqUnfenced, eval_time: 8m }

  - name: one keeper of a standby stops, and later the other falls behind and is lost
    interval: 1m
    input_series:
      - { series: 'viewq_standby_keepers{job="viewq", instance="n1", site="a"}', values: 2x40 }
      - { series: 'viewq_standby_lag_seconds{job="viewq", instance="n4", site="a"}', values: 0+60x40 }
      - { series: 'viewq_standby_lag_seconds{job="viewq", instance="n5", site="a"}', values: 0x9 90x9 0x4 stale }
      - { series: 'viewq_standby_missing_groups{job="viewq", instance="n4", site="a"}', values: 0x40 }
      - { series: 'viewq_standby_missing_groups{job="viewq", instance="n5", site="a"}', values: 0x24 stale }
      - { series: 'viewq_standby_stopped_groups{job="viewq", instance="n4", site="a"}', values: 8x40 }
    alert_rule_test:
      - alertname: ViewqStandbyKeeperStopped
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: viewq, instance: n4, site: a, severity: warning }
            exp_annotations:
              summary: "n4 takes nothing more for the standby of a."
      - { alertname: ViewqStandbyBehind, eval_time: 14m }
      - alertname: ViewqStandbyBehind
        eval_time: 16m
        exp_alerts: &behind
          - exp_labels: { job: viewq, site: a, severity: warning }
            exp_annotations:
              summary: "The standby of a is over a minute behind, or cannot be scraped."
      - { alertname: ViewqStandbyBehind, eval_time: 22m }
      - { alertname: ViewqStandbyBehind, eval_time: 32m, exp_alerts: *behind }

  - name: a site's own Prometheus, while that site serves at its host
    interval: 1m
    input_series:
      - { series: 'viewq_node_info{job="viewq", instance="n1", node="n1", site="a"}', values: 1x20 }
      - { series: 'viewq_groups{job="viewq", instance="n1"}', values: 3x20 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="a"}', values: 1x20 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="hq"}', values: 1x20 }
      - { series: 'viewq_site_place{job="viewq", instance="n1", site="a", place="hq"}', values: 1x20 }
      - { series: 'viewq_site_place{job="viewq", instance="n1", site="hq", place="hq"}', values: 1x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 15m }

  - name: a lost site stops at its host, and a node that is cut off has it at home
    interval: 1m
    input_series:
      - { series: 'viewq_node_info{job="viewq", instance="n2", node="n2", site="hq"}', values: 1x20 }
      - { series: 'viewq_map_version{job="viewq", instance="n2"}', values: 9x20 }
      - { series: 'viewq_site_groups{job="viewq", instance="n2", site="a"}', values: 1x20 }
      - { series: 'viewq_site_place{job="viewq", instance="n2", site="a", place="hq"}', values: 1x20 }
      - { series: 'viewq_group_ready{job="viewq", instance="n2", group="1", site="a"}', values: 1x9 0x10 }
      - { series: 'viewq_groups{job="viewq", instance="n2"}', values: 1x20 }
      - { series: 'viewq_map_version{job="viewq", instance="n3"}', values: 8x20 }
      - { series: 'viewq_site_place{job="viewq", instance="n3", site="a", place="a"}', values: 1x20 }
    alert_rule_test:
      - { alertname: ViewqGroupsNotServing, eval_time: 8m }
      - alertname: ViewqGroupsNotServing
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: viewq, site: a, severity: critical }
            exp_annotations:
              summary: "1 group(s) of a do not serve, so their zones are at a standstill."

  - name: one Prometheus never scrapes a standby's host, and another has lost it for over a day
    interval: 2m
    input_series:
      - { series: 'viewq_node_info{job="viewq-own", instance="n1", node="n1", site="a"}', values: 1x780 }
      - { series: 'viewq_standby_keepers{job="viewq-own", instance="n1", site="a", place="hq"}', values: 1x780 }
      - { series: 'viewq_node_info{job="viewq", instance="n1", node="n1", site="a"}', values: 1x780 }
      - { series: 'viewq_site_groups{job="viewq", instance="n1", site="hq"}', values: 1x780 }
      - { series: 'viewq_standby_keepers{job="viewq", instance="n1", site="a", place="hq"}', values: 1x780 }
      - { series: 'up{job="viewq", instance="n2"}', values: 1x9 0x770 }
      - { series: 'viewq_node_info{job="viewq", instance="n2", node="n2", site="hq"}', values: 1x9 stale }
      - { series: 'viewq_standby_lag_seconds{job="viewq", instance="n2", site="a"}', values: 0x9 stale }
      - { series: 'viewq_standby_missing_groups{job="viewq", instance="n2", site="a"}', values: 0x9 stale }
    alert_rule_test:
      - { alertname: ViewqStandbyBehind, eval_time: 16m }
      - { alertname: ViewqStandbyBehind, eval_time: 25h, exp_alerts: *behind }
      - alertname: ViewqSiteUnreachable
        eval_time: 25h
        exp_alerts:
          - exp_labels: { job: viewq, site: hq, severity: warning }
            exp_annotations:
              summary: "No node of hq can be scraped. It may be cut off and working, or down."

  - name: a site switches to its host and back
    interval: 1m
    input_series:
      - { series: 'viewq_group_view{job="viewq", instance="n1", group="1", site="a"}', values: 5x11 20 35x20 }
      - { series: 'viewq_site_place{job="viewq", instance="n1", site="a", place="a"}', values: 1x11 stale 1x20 }
      - { series: 'viewq_site_place{job="viewq", instance="n1", site="a", place="hq"}', values: _x12 1 stale }
    alert_rule_test:
      - { alertname: ViewqViewsChurning, eval_time: 20m }
