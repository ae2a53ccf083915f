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
