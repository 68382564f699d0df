# In each pair of nodes, number 0 is on a healthy busy night and number 1 is in trouble.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'kvod_sessions{role="access",node="access:0"}', values: 4000x20}
      - {series: 'kvod_sessions{role="access",node="access:1"}', values: 4000x20}
      - {series: 'kvod_waiting_controls{role="access",node="access:0"}', values: 0x17 300 0 0}
      - {series: 'kvod_waiting_controls{role="access",node="access:1"}', values: 0x15 300x4}
      - {series: 'kvod_feedback_datagrams_total{role="access",node="access:0"}', values: 0+120000x20}
      - {series: 'kvod_feedback_datagrams_total{role="access",node="access:1"}', values: 0+342000x20}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KvodInteractionStorm",node="access:1"}', value: 1}
          - {labels: '{alertname="KvodFeedbackImplosion",node="access:1"}', value: 1}

  # 70,000 viewers take 23,800 streams for half an hour, and then 60,000.
  - interval: 1m
    input_series:
      - {series: 'kvod_sessions{role="access"}', values: 70000x60}
      - {series: 'kvod_stream_bytes_per_second{role="server"}', values: 1x60}
      - series: 'kvod_sent_payload_bytes_total{role="server"}'
        values: 0+1428000x29 42840000+3600000x30
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="KvodSharingDecay"}', value: 1}]

  - name: many viewers stall on one node, and one line is bad on another
    interval: 1m
    input_series:
      - {series: 'kvod_sessions{node="access:0"}', values: 4000x10}
      - {series: 'kvod_sessions{node="access:1"}', values: 40x10}
      - {series: 'kvod_viewer_stalls_total{node="access:0"}', values: 0+200x10}
      - {series: 'kvod_viewer_stalls_total{node="access:1"}', values: 0+6x10}
      - {series: 'kvod_viewer_gap_frames_total{node="access:1"}', values: 0+1000x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: KvodViewersSuffering
        exp_alerts:
          - exp_labels: {severity: page, node: "access:0"}
            exp_annotations: {summary: "The viewers of access:0 have stalls or gaps"}

  - name: a fault pages until it ends, and so does a member that most servers miss
    interval: 1m
    input_series:
      - {series: 'kvod_faults{node="access:0"}', values: 1x30 0x10}
      - {series: 'kvod_troubles{node="server:0",kind="leaving"}', values: 1x40}
      - {series: 'kvod_store_member_faulty{node="server:0",member="store:0"}', values: 1x30 0x10}
      - {series: 'kvod_store_member_faulty{node="server:1",member="store:0"}', values: 0x40}
      - {series: 'kvod_store_member_faulty{node="server:2",member="store:0"}', values: 0x40}
      - {series: 'kvod_store_member_faulty{node="server:0",member="store:1"}', values: 1x30 0x10}
      - {series: 'kvod_store_member_faulty{node="server:1",member="store:1"}', values: 1x30 0x10}
      - {series: 'kvod_store_member_faulty{node="server:2",member="store:1"}', values: 1x30 0x10}
    promql_expr_test:
      - expr: count by (alertname, node, member) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KvodNodeFault",node="access:0"}', value: 1}
          - {labels: '{alertname="KvodStoreMemberFault",member="store:1"}', value: 1}
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 33m, exp_samples: []}
