# Prometheus rules for viewq. Scrape each cluster as one job whose name begins with "viewq".
# docs/operating/monitoring.md says what to do about each alert.
groups:
  - name: viewq
    rules:
      # How many groups each site has. The series without a site counts the shared ones.
      - record: viewq:groups
        expr: |
          max by (job, site) (viewq_site_groups)
          or max by (job) (viewq_groups)
          - (sum by (job) (max by (job, site) (viewq_site_groups)) or 0 * max by (job) (viewq_groups))

      # A node that is cut off may not know where a site has gone.
      - record: viewq:old_map
        expr: viewq_map_version < on (job) group_left max by (job) (viewq_map_version)

      # The sites whose nodes have each site's groups. A node before 0.6.0 does not say.
      - record: viewq:places
        expr: |
          group by (job, site, place) (viewq_site_place unless on (job, instance) viewq:old_map)
          or on (job, site)
          label_replace(group by (job, site) (viewq_site_groups), "place", "$1", "site", "(.*)")

      - record: viewq:scraped
        expr: group by (job, place) (label_replace(viewq_node_info, "place", "$1", "site", "(.*)"))

      # The places that this Prometheus is meant to scrape. It forgets none while a target is down.
      - record: viewq:watched
        expr: |
          group by (job, place) (last_over_time(viewq:scraped[1d]))
          or group by (job, place) (last_over_time(viewq:watched[1h])) and on (job) up == 0

      # A site works while it is cut off, so nothing is concluded about one that serves where no node is
      # scraped. Nor about the shared groups and the directory, unless most places are scraped.
      - record: viewq:unobserved
        expr: |
          group by (job, site) (viewq:places unless on (job, place) viewq:scraped)
          or (
            count by (job) (viewq:scraped{place!=""} and on (job, place) viewq:places)
            or 0 * count by (job) (viewq:scraped{place!=""})
          ) <= count by (job) (group by (job, place) (viewq:places{place!=""})) / 2

      - alert: ViewqGroupsNotServing
        # A group whose nodes are all down exports nothing, so it is missing from the number that any
        # node gives. With no node left, it is known from the recent past, or else the value is 0.
        expr: |
          viewq:groups - (
            sum by (job, site) (max by (job, site, group) (viewq_group_ready)) or 0 * viewq:groups
          ) > 0 unless on (job, site) viewq:unobserved
          or count by (job) (
            count by (job, group) (last_over_time(viewq_group_ready[6h]))
            unless max by (job, group) (viewq_group_ready) == 1
          ) unless on (job) viewq_groups
          or max by (job) (up{job=~"viewq.*"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ if $value }}{{ $value }} group(s) {{ with $labels.site }}of {{ . }} {{ end -}}
            do not serve, so their zones are at a standstill.
            {{- else }}No node can be scraped, so all zones may be at a standstill.{{ end }}

      - alert: ViewqGroupsAtRisk
        # Only one end of a broken link counts, as in `viewq status`. Both ends report it, and the
        # links divided by the most at one replica are the fewest replicas that must be left out.
        expr: |
          count by (job, site) (
            (sum by (job, site, group) (viewq_group_ready) < max by (job, site, group) (viewq_group_replicas))
            == floor(max by (job, site, group) (viewq_group_replicas) / 2) + 1
            or
            (sum by (job, site, group) (viewq_group_ready) > max by (job, site, group) (viewq_group_replicas) / 2)
            - ceil(
              sum by (job, site, group) (viewq_group_suspected_members and viewq_group_ready == 1) / 2
              / max by (job, site, group) (viewq_group_suspected_members > 0 and viewq_group_ready == 1)
            )
            <= floor(max by (job, site, group) (viewq_group_replicas) / 2) + 1
          ) unless on (job, site) viewq:unobserved
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} group(s) {{ with $labels.site }}of {{ . }} {{ end }}would stop at one more failure."

      - alert: ViewqQuarantined
        expr: group by (job, site) (viewq_quarantined > 0)
        labels: { severity: critical }
        annotations:
          summary: >-
            Zones {{ with $labels.site }}of {{ . }} {{ end }}were recovered, restored or promoted. They give out no task until 'viewq resume'.

      - alert: ViewqUnfenced
        expr: group by (job, site) (viewq_unfenced == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The old nodes of {{ $labels.site }} may still give out tasks, since they are not fenced."

      - alert: ViewqReplicaStopped
        expr: viewq_group_stopped == 1
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} has stopped its replica of group {{ $labels.group }}
            at position {{ $labels.position }}: {{ $labels.cause }}

      - alert: ViewqNodeDown
        expr: up{job=~"viewq.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: ViewqNodeMissing
        # Service discovery drops a dead node, so only its peers can tell. If it is still a target,
        # the alert above names it.
        expr: |
          avg by (job, peer) (viewq_peer_suspected) > 0.5
          unless on (job, peer) label_replace(
            last_over_time(viewq_node_info[1d]) and on (job, instance) up == 0, "peer", "$1", "node", "(.*)"
          )
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Most nodes that work with {{ $labels.peer }} cannot reach it."

      - alert: ViewqSiteUnreachable
        expr: |
          group by (job, site) (
            label_replace(viewq:watched{place!=""} unless viewq:scraped, "site", "$1", "place", "(.*)")
          ) and on (job, site) viewq_site_groups
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "No node of {{ $labels.site }} can be scraped. It may be cut off and working, or down."

      - alert: ViewqStandbyBehind
        # Only the keepers know the lag. One that has only just begun has a short one, and nothing to
        # show for it.
        expr: |
          group by (job, site) (
            (viewq_standby_keepers{place=""} or viewq_standby_keepers and on (job, place) viewq:watched)
            unless on (job, instance) viewq:old_map
          )
          unless on (job, site)
          (viewq_standby_lag_seconds <= 60 and viewq_standby_missing_groups == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The standby of {{ $labels.site }} is over a minute behind, or cannot be scraped."

      - alert: ViewqStandbyKeeperStopped
        expr: viewq_standby_stopped_groups > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes nothing more for the standby of {{ $labels.site }}."

      - alert: ViewqNodeNotReady
        expr: viewq_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but has not caught up in 15 minutes."

      - alert: ViewqNodeFenced
        expr: viewq_fenced == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is fenced, since the directory was recovered without it."

      - alert: ViewqDataSetAside
        expr: viewq_data_set_aside == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} did not trust its data, and has set it aside."

      - alert: ViewqNodeStuck
        expr: avg_over_time(viewq_stuck[5m]) > 0.2
        labels: { severity: warning }
        annotations:
          summary: "The disk or a thread of {{ $labels.instance }} keeps stalling."

      - alert: ViewqNodeRestarting
        expr: changes(process_start_time_seconds{job=~"viewq.*"}[30m]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has started {{ $value }} times in 30 minutes."

      - alert: ViewqViewsChurning
        # Restarting each of five replicas in turn, for an upgrade, stays below this. A switch to a
        # site's standby and back does not.
        expr: |
          count by (job) (
            max by (job, site, group) (viewq_group_view)
            - max by (job, site, group) (viewq_group_view offset 10m) > 25
            unless on (job, site) (last_over_time(viewq:places[10m]) unless viewq:places)
          )
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} group(s) keep changing their view."

      - alert: ViewqDiskLow
        expr: viewq_disk_low == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is short of disk space, and refuses enqueues."

      - alert: ViewqDiskFilling
        expr: predict_linear(viewq_disk_spare_bytes[2h], 8 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "At this rate {{ $labels.instance }} refuses enqueues within 8 hours."

      - alert: ViewqHeapFull
        # The lowest reading, since garbage fills a healthy heap too.
        expr: min_over_time(jvm_heap_used_bytes{job=~"viewq.*"}[10m]) / jvm_heap_max_bytes > 0.85
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The heap of {{ $labels.instance }} stays over 85% full."

      - alert: ViewqRequestsRefused
        expr: |
          sum by (job) (rate(viewq_request_duration_seconds_count{
            outcome=~"overloaded|no_quorum|disk_full|outcome_unknown"}[5m]))
          / sum by (job) (rate(viewq_request_duration_seconds_count{verb!="describe_cluster"}[5m]))
          > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests have to be sent again."

      - alert: ViewqRequestsSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(viewq_request_duration_seconds_bucket{
            verb=~"claim|claim_task|complete|requeue|extend"}[5m])))
          > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One in a hundred of the devices' requests takes over 250 ms."

      - alert: ViewqCertificateExpiring
        expr: viewq_certificate_expiry_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days."

      - alert: ViewqBackupOld
        # A nightly backup has six hours to finish. A cluster that has never had one gives 0.
        expr: time() - max by (job, site) (viewq_last_backup_seconds) > 24 * 3600
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ with $labels.site }}{{ . }} has{{ else }}The zones of no site have{{ end }} no whole backup of the last day."

      - alert: ViewqDirectoryDown
        expr: |
          sum by (job) (viewq_directory_ready) <= max by (job) (viewq_directory_replicas) / 2
          unless on (job, site) viewq:unobserved
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The directory has no majority, so no node can be changed and no token revoked."

      - alert: ViewqMovesStuck
        # A node that is cut off has an old map.
        expr: |
          min by (job) (viewq_moves_left and viewq_map_version == on (job) group_left max by (job) (viewq_map_version)) > 0
          and max by (job) (changes(viewq_moves_left[30m])) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replica(s) have yet to move, and none has in an hour."

      - alert: ViewqTasksOverdue
        # A replica that is catching up has old counts.
        expr: |
          sum by (job, site) (max by (job, site, group) (viewq_group_overdue_tasks and viewq_group_ready == 1)) > 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} task(s) are overdue, and keep their locks."

      - alert: ViewqRequeuesDelayed
        expr: |
          max by (job, site, group) (viewq_group_requeue_delay_seconds and viewq_group_ready == 1) > 60
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} requeues no task, since a node refuses or delays holders."

      - alert: ViewqTasksCrashLooping
        expr: |
          sum by (job, site) (max by (job, site, zone, queue) (viewq_queue_crash_looping_tasks)) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} task(s) are held by a device that keeps restarting."

      - alert: ViewqTasksDead
        expr: |
          sum by (job, site) (max by (job, site, group) (viewq_group_dead_tasks and viewq_group_ready == 1)) > 0
        for: 1m
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} task(s) have used up their attempts."
