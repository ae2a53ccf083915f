# Alert rules for Prometheus, for nodes that are scraped as the job `waypoint`.
# docs/guides/monitoring.md says how to scrape them. The thresholds suit one data centre.

groups:
  - name: waypoint
    rules:
      - alert: WaypointNodeDown
        expr: up{job="waypoint"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Stop no other node until it is back, or removed."

      - alert: WaypointNodeRestarting
        expr: changes(process_start_time_seconds{job="waypoint"}[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps starting again. Its log says why."

      - alert: WaypointHopsInDoubt
        expr: max(waypoint_oldest_doubt_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "A hop has been in doubt for {{ $value | humanizeDuration }}. `waypoint stuck` says towards where."

      - alert: WaypointPlaceWithoutLeader
        expr: max(waypoint_replicas_leaderless) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some replicas know of no leader. `waypoint status` names the places and their nodes."

      - alert: WaypointPlaceHalted
        expr: sum(waypoint_places_halted) > 0
        labels: {severity: critical}
        annotations:
          summary: "A place has halted, because its disks may lack data. Its nodes may only be on the wrong disks. `waypoint status` says what to do."

      - alert: WaypointPeersUnreachable
        expr: max(waypoint_peers_unreachable) > 0 unless on () up{job="waypoint"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Every node is up, but some cannot reach each other. Their logs name the peers."

      - alert: WaypointNodeRecovering
        expr: waypoint_replicas_recovering > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that cannot catch up. Are both of their peers up?"

      - alert: WaypointDiskFilling
        expr: waypoint_disk_short == 1 or waypoint_disk_free_bytes < 1024 * 1024 * 1024
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is short of disk. Free some space, or `waypoint forget` old batches."

      - alert: WaypointDiskHung
        expr: waypoint_disk_hung == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has stopped completing writes, so the node counts as down."

      - alert: WaypointDiskSlow
        expr: histogram_quantile(0.99, rate(waypoint_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Syncs at {{ $labels.instance }} take up to {{ $value | humanizeDuration }}, and hops wait for them."

      - alert: WaypointHopsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(waypoint_hop_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One hop in a hundred takes over {{ $value | humanizeDuration }}."

      - alert: WaypointLaunchesFailing
        expr: sum(rate(waypoint_launches_failed_total[5m])) > 0.01 * sum(rate(waypoint_launches_ended_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of launches fail. The console lists them."

      - alert: WaypointLaunchesHeld
        expr: sum by (owner) (waypoint_launches{status="held"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | printf \"%.0f\" }} launches of {{ or $labels.owner \"the operator\" }} are held. `waypoint stuck` names some, and `waypoint retry` lets them go on."

      - alert: WaypointScheduleLate
        expr: max by (owner, schedule) (waypoint_schedule_late_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: "The schedule {{ $labels.schedule }} of {{ or $labels.owner \"the operator\" }} is {{ $value | humanizeDuration }} late. `waypoint stuck` says what its launches wait for."

      - alert: WaypointScheduleFailed
        expr: max by (owner, schedule) (waypoint_schedule_failed) > 0
        labels: {severity: critical}
        annotations:
          summary: "The last run of the schedule {{ $labels.schedule }} of {{ or $labels.owner \"the operator\" }} failed or was missed. `waypoint schedule show` has its runs."

      - alert: WaypointSchedulesStopped
        expr: absent(waypoint_schedule_names) and on () max(max_over_time(waypoint_schedule_names[7d])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node drives the schedules, so none of them ticks. `waypoint status` shows what is down."
