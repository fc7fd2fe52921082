# Rules for the figures that `cutline metrics --listen HOST:PORT` serves.
groups:
  - name: cutline
    rules:
      - alert: CutlineCommitIsStale
        expr: cutline_unsaved_seconds > 1200 and cutline_finished == 0
        for: 1m
        annotations:
          summary: A failure now would lose {{ $value | humanizeDuration }} of work. `cutline snapshots` says why.
      - alert: CutlineHasOneCopy
        expr: cutline_copies == 1
        for: 10m
        annotations:
          summary: Part of the newest commit is on one machine only.
      - alert: CutlineHasStalled
        expr: cutline_stalled == 1 or increase(cutline_stalls_total[1h]) > 0
        annotations:
          summary: Every rank has waited for a message that did not come. `cutline status` says who waited for whom.
      - alert: CutlineMachineIsSlow
        expr: cutline_node_slow{cause!="imbalance",replaced="false"} == 1 and ignoring(node, host, cause, replaced) cutline_running == 1
        for: 10m
        annotations:
          summary: "{{ $labels.host }} has a slow {{ $labels.cause }} and still holds the job up. Is there a spare?"
      - alert: CutlineMachineWasReplaced
        expr: cutline_node_slow{replaced="true"} == 1
        annotations:
          summary: "{{ $labels.host }} had a slow {{ $labels.cause }} and has used up a spare. It needs repair."
