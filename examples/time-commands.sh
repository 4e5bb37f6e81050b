#!/usr/bin/env bash
# Times the physicist's commands on a small and a large task, on a throwaway local grid. Needs tess on PATH.
set -euo pipefail
cd "$(mktemp -d)"
trap 'tess down --dir grid; rm -rf "$PWD"' EXIT
tess up --dir grid --regions 2 --pilots 4 --slots 4 --detach 2>/dev/null
export TESS_CONFIG=$PWD/grid/client.yaml

timed() {
	local label=$1 start=${EPOCHREALTIME/./}
	shift
	"$@" >out 2>err || { cat err >&2; exit 1; }
	printf '%s %d ms; ' "$label" $(((${EPOCHREALTIME/./} - start) / 1000))
}

for jobs in 10 100000; do
	printf '\n%d jobs: ' $jobs
	timed submit tess submit --count $jobs -- echo '{job}'
	task=$(cat out)
	timed wait tess wait "$task"
	timed status tess status "$task"
	timed jobs tess jobs "$task" --json
	timed logs tess logs "$task"
	timed get tess get "$task" "results-$jobs"
	timed get-again tess get "$task" "results-$jobs"
done

printf '\nlarge inputs: '
seq 1000000 | awk '{ printf "DISK\tdata\tf%d\t%x\t%d\t-\t/data/run2026/dimuon/%03d/DAOD_PHYS.%08d.pool.root.1\t-\tA\n", $1, $1, 1e9 + $1, $1 % 997, $1 }' >dump
timed add-1M-files tess dataset add large --from dump
seq 100000 | awk 'BEGIN { print "command: echo\nrequire: never\njobs:" } { print "- {args: [--seed, " $1 "], memory: 2GB}" }' >task.yaml
timed submit-100k-listed tess submit --file task.yaml
printf 'executable = /bin/true\narguments = $(Process)\nqueue 100000\n' >job.sub
timed submit-100k-condor tess submit --require never --condor job.sub

printf '\n9.7M queued: '
timed submit tess submit --count 9700000 --require never -- true
task=$(cat out)
read -r page < <(exec tess web --no-browser 2>/dev/null)
web=$!
for view in '' "task?id=$task" "task?id=$task&state=failed" grid datasets; do
	timed "web/$view" curl -fsS "$page$view"
done
timed 10k-jobs-unwatched tess submit --wait --count 10000 -- true
# Up to 100 views a second, which is what 300 open pages ask for.
watchers=()
for view in '' "task?id=$task" grid datasets; do
	curl -s --rate 25/s "$page$view#[1-100000]" >/dev/null &
	watchers+=($!)
done
timed 10k-jobs-watched tess submit --wait --count 10000 -- true
kill "${watchers[@]}" $web
echo
