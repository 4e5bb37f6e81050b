#!/usr/bin/env bash
# Usage: starved-cache.sh CORES HOGS dead|starved|sound
# One region of 16 slots, with the tess on PATH, reads cold files on some cores beside busy loops. One of its three caches is
# killed, or stopped for 99% of the time. Prints the jobs that have committed after 60 s, and which caches have stepped aside.
set -euo pipefail
dir=$(mktemp -d) cores=$1
trap 'kill -CONT "${cache:-$$}" 2>/dev/null || true; tess down --dir "$dir/grid" >/dev/null; rm -rf "$dir"' EXIT
mkdir -p "$dir/archive/d"
for i in $(seq 400); do head -c 500000 /dev/urandom >"$dir/archive/d/$i"; done
taskset -c "$cores" tess up --dir "$dir/grid" --archive "$dir/archive" --regions 1 --caches 3 --slots 8 --lease 6s --detach >/dev/null 2>&1
export TESS_CONFIG=$dir/grid/client.yaml
tess dataset add d d >/dev/null 2>&1
cache=$(python3 -c 'import json, sys; print([p["pid"] for p in json.load(sys.stdin) if p["role"] == "cache"][0])' <"$dir/grid/processes.json")
for ((i = 0; i < $2; i++)); do setsid taskset -c "$cores" timeout 60 sh -c 'while :; do :; done' & done
end=$((SECONDS + 60))
[[ $3 != dead ]] || { kill -KILL "$cache"; cache=; }
task=$(tess submit --dataset d --memory 16MiB --disk 4MiB -- sh -c 'cat "$0" >/dev/null; sleep 2' '{input}' 2>/dev/null)
while ((SECONDS < end)); do
  if [[ $3 == starved ]]; then kill -STOP "$cache"; sleep 0.99; kill -CONT "$cache"; sleep 0.01; else sleep 1; fi
done
tess status "$task" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["committed"], "committed")'
grep -rc 'stepping aside' "$dir"/grid/logs/*cache* | sed 's|.*/||' | xargs
