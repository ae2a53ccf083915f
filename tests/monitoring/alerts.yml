# Cases for `promtool test rules`. Each series has a value for each minute.
rule_files: [../../deploy/alerts.yml]

tests:
  - name: a node is down for over a minute
    interval: 1m
    input_series:
      - {series: 'up{job="waypoint", instance="h0"}', values: 1 0 0 0 1}
    alert_rule_test:
      - {alertname: WaypointNodeDown, eval_time: 1m, exp_alerts: []}
      - alertname: WaypointNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: waypoint, instance: h0}
            exp_annotations: {summary: "h0 is down. Stop no other node until it is back, or removed."}
      - {alertname: WaypointNodeDown, eval_time: 4m, exp_alerts: []}

  - name: launches are held at two nodes, and then retried
    interval: 1m
    input_series:
      - {series: 'waypoint_launches{instance="h0", owner="", status="held"}', values: 0 300 0}
      - {series: 'waypoint_launches{instance="h1", owner="", status="held"}', values: 0 250 0}
      - {series: 'waypoint_launches{instance="h1", owner="ann", status="held"}', values: 0 2 stale}
      - {series: 'waypoint_launches{instance="h1", owner="bob", status="running"}', values: 9 9 9}
    alert_rule_test:
      - {alertname: WaypointLaunchesHeld, eval_time: 0m, exp_alerts: []}
      - alertname: WaypointLaunchesHeld
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "550 launches of the operator are held. `waypoint stuck` names some, and `waypoint retry` lets them go on."}
          - exp_labels: {severity: critical, owner: ann}
            exp_annotations: {summary: "2 launches of ann are held. `waypoint stuck` names some, and `waypoint retry` lets them go on."}
      - {alertname: WaypointLaunchesHeld, eval_time: 2m, exp_alerts: []}

  - name: a schedule is late while another node takes it over, and then fails
    interval: 1m
    input_series:
      - {series: 'waypoint_schedule_late_seconds{instance="h0", owner="ann", schedule="uk"}', values: 0 30 30 stale}
      - {series: 'waypoint_schedule_late_seconds{instance="h1", owner="ann", schedule="uk"}', values: _ _ 90 0}
      - {series: 'waypoint_schedule_failed{instance="h1", owner="ann", schedule="uk"}', values: _ _ 0 1}
    alert_rule_test:
      - {alertname: WaypointScheduleLate, eval_time: 0m, exp_alerts: []}
      - alertname: WaypointScheduleLate
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, owner: ann, schedule: uk}
            exp_annotations: {summary: "The schedule uk of ann is 1m 30s late. `waypoint stuck` says what its launches wait for."}
      - {alertname: WaypointScheduleLate, eval_time: 3m, exp_alerts: []}
      - {alertname: WaypointScheduleFailed, eval_time: 2m, exp_alerts: []}
      - alertname: WaypointScheduleFailed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, owner: ann, schedule: uk}
            exp_annotations: {summary: "The last run of the schedule uk of ann failed or was missed. `waypoint schedule show` has its runs."}

  - name: the place that keeps the schedules is down, and comes back without any
    interval: 1m
    input_series:
      - {series: 'waypoint_schedule_names{instance="h0"}', values: 2 2 stale}
      - {series: 'waypoint_schedule_names{instance="h1"}', values: _ _ _ _ _ _ _ _ _ 0 0}
    alert_rule_test:
      - {alertname: WaypointSchedulesStopped, eval_time: 4m, exp_alerts: []}
      - alertname: WaypointSchedulesStopped
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node drives the schedules, so none of them ticks. `waypoint status` shows what is down."}
      - {alertname: WaypointSchedulesStopped, eval_time: 10m, exp_alerts: []}
