#!/usr/bin/env bash
# Usage: overload.sh CORES PILOTS SLOTS [LEASE]
# Holds a whole grid of two regions, with the tess on PATH, to some cores, such as 0,1. Each job computes for about a tenth of a second.
# Prints the commits in each 10 s, and the leases that ran out. With HOGS=N, so many busy loops take the same cores for 20 s in the middle.
set -euo pipefail
dir=$(mktemp -d) cores=$1
trap 'tess down --dir "$dir/grid" >/dev/null; rm -rf "$dir"' EXIT
taskset -c "$cores" tess up --dir "$dir/grid" --pilots "$2" --slots "$3" --lease "${4:-2s}" --detach >/dev/null 2>&1
export TESS_CONFIG=$dir/grid/client.yaml
task=$(tess submit --count 100000 --memory 16MiB --disk 1MiB -- awk 'BEGIN { for (i = 0; i < 3000000; i++) s += i }' 2>/dev/null)
committed() { tess status "$task" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["committed"])'; }
sleep 30
before=$(committed) began=$SECONDS first=$before
for step in 1 2 3 4 5 6 7 8; do
  for ((i = 0; step == 2 && i < ${HOGS:-0}; i++)); do setsid taskset -c "$cores" timeout 20 sh -c 'while :; do :; done' & done
  sleep 10
  now=$(committed)
  printf '%s ' $((now - before))
  before=$now
done
python3 -c "print(f'| {($now - $first) / ($SECONDS - $began):.1f} a second', end='')"
for address in $(grep -oE '127[.0-9]+:[0-9]+' "$TESS_CONFIG"); do curl -sk "https://$address/metrics" | grep -E '^tess_dispatch_(ended_total|leases_expired_total)' | sed 's/^tess_dispatch_/ | /' | tr -d '\n' || true; done
echo
