#!/usr/bin/env bash
# Several nights side by side, each on cores of its own, and a line of figures for each.
#   race.sh TOOLS OUT SYSTEM:DIR:CORES... [-- OPTION...]    such as tess:night-1:0-9 peer:night-1:10-15
# It needs what night.sh does, and jq. The servers' disks go in /dev/shm, and the reports in OUT/SYSTEM-NAME.
set -euo pipefail
[ $# -ge 3 ] || { sed -n '2,4s/^# \?//p' "$0" >&2; exit 2; }
tools=$1 out=$2 runs=() pids=() outs=() status=0
shift 2
while [ $# -gt 0 ] && [ "$1" != -- ]; do runs+=("$1") && shift; done
shift || true

mkdir -p "$out"
for run in "${runs[@]}"; do
  IFS=: read -r system dir cores <<<"$run"
  to=$out/$system-$(basename "$dir") && outs+=("$to")
  rm -f "$to/report.json"
  taskset -c "$cores" "$(dirname "$0")/night.sh" "$system" "$tools" "$dir" --out "$to" --work /dev/shm "$@" >"$to.log" 2>&1 &
  pids+=($!)
done

for i in "${!runs[@]}"; do
  wait "${pids[i]}" || status=1
  to=${outs[i]}
  printf '%s ' "${to##*/}"
  [ -f "$to/report.json" ] || { echo "broke: $(tail -c 300 "$to.log")" && continue; }
  jq -r 'def r(n): if . then . * n | round / n else . end; def mb(f): [.regions[]? | f] | add // 0 | . / 1e6 | round;
    .machines[0] as $m | (.violations + .p6_violations) as $broken |
    "finish \(.finish_over_bound | r(1000)) (\(.finish_s | r(1)) s, 90% at \(.finish_90_s | r(1))) right \(.committed) small \(.small_task_extra_p99_s | r(10)) s" +
    " MB \(.inbound_bytes / 1e6 | round)" + (if .regions then " (origins \(mb(.origin_bytes)), distinct \(mb(.distinct_bytes)), regions \(mb(.borrowed_bytes)))" else "" end) +
    " stalled \(.slot_s.stalled | round) redone \(.slot_s.redone | round) cores \($m.busy * $m.cores | r(10))/\($m.cores) saturated \($m.saturated | r(100))" +
    " late \($m.wake_p99_s * 1000 | round) ms broken \($broken | length) \($broken[0] // "" | .[:120])"' "$to/report.json"
done
exit $status
