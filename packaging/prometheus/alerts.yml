# Prometheus alert rules for a kvod cluster that is scraped under the job name "kvod".
# Check changes with: promtool test rules alerts_test.yml
groups:
  - name: kvod-figures
    rules:
      - record: kvod:server_streams:rate5m
        expr: >-
          sum(rate(kvod_sent_payload_bytes_total{role="server"}[5m]))
          / max(kvod_stream_bytes_per_second)

  - name: kvod-at-scale
    rules:
      - alert: KvodInteractionStorm
        # A storm that the pool absorbs needs nobody. This is one that keeps viewers waiting.
        expr: kvod_waiting_controls > 0.01 * kvod_sessions and kvod_waiting_controls > 10
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Controls are queueing on {{ $labels.node }}: the interaction pool is drained"

      - alert: KvodSharingDecay
        # Below some thousands of viewers few are near each other, and there is little to share.
        expr: kvod:server_streams:rate5m / sum(kvod_sessions) > 0.7 and sum(kvod_sessions) > 5000
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Sharing is collapsing toward one server stream for each viewer"

      - alert: KvodSynchBufferTooSmall
        # The cause of decay, seen earlier: a full buffer that can no longer afford a merge.
        expr: >-
          kvod_stream_worth_seconds < 30
          and kvod_buffer_seconds / kvod_budget_buffer_seconds > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has too little synch buffer to merge its viewers"

      - alert: KvodFeedbackImplosion
        # At 1% loss, a box that asked for each lost packet would send 5.7 requests a second.
        expr: >-
          rate(kvod_feedback_datagrams_total{role="access"}[1m]) > 4 * kvod_sessions + 100
          or rate(kvod_feedback_datagrams_total{role="server"}[1m]) > 4 * kvod_streams + 100
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is flooded with requests for repair"

  - name: kvod-nodes
    rules:
      - alert: KvodViewersSuffering
        # The constants keep one bad line on a quiet node from paging anybody.
        expr: >-
          60 * rate(kvod_viewer_stalls_total[2m]) > 0.01 * kvod_sessions + 10
          or 60 * rate(kvod_viewer_gap_frames_total[2m]) > 0.25 * kvod_sessions + 1500
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The viewers of {{ $labels.node }} have stalls or gaps"

      - alert: KvodNodeDown
        expr: up{job="kvod"} == 0 or (kvod_healthy == 0 and kvod_draining == 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not serving"

      - alert: KvodNodeFault
        expr: kvod_faults > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has a fault: run kvod status"

      - alert: KvodStoreMemberFault
        # By the word of half the servers, since one that is cut off finds every member down.
        expr: avg by (member) (kvod_store_member_faulty) >= 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.member }} is down or unwell: run kvod status"

      - alert: KvodSavesUnacknowledged
        expr: rate(kvod_store_failed_batches_total[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot save positions and bookmarks"

      - alert: KvodRefusingViewers
        expr: rate(kvod_sessions_refused_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is full and refuses new sessions"

      - alert: KvodFilmsMissing
        expr: kvod_films_missing > 0 and delta(kvod_films_missing[30m]) >= 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} lacks films and is not refilling"

      - alert: KvodLosingPacketsLocally
        expr: >-
          rate(kvod_udp_receive_overflows_total[5m]) + rate(kvod_udp_send_drops_total[5m]) > 10
          or rate(kvod_udp_join_failures_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} drops packets itself: run kvod doctor there"
