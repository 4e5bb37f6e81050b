#!/bin/bash
# A root pilot's jobs can enter a folder that is named by --mount though it is mode 0700, and read its world-readable files, as in 0.5.0
# and as they still do if it has few entries (CONTROL=1). Here it has 1,100. HOW=disk: it has one, but lies on another file system. Needs root.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
[ "$(id -u)" = 0 ] || broken "needs root"
if [ "$HOW" = disk ] && [ -z "$CONTROL" ]; then sw=$(mktemp -d -p /dev/shm); else sw=$(mktemp -d -p "$D"); fi
echo constants >"$sw/calib"; chmod 644 "$sw/calib"
[ -n "$CONTROL$HOW" ] || (cd "$sw" && touch $(seq 1100))
tess pilot --join @grid/join/r0-s0.site --dir "$D/pilot" --tag mine --slots 1 --mount "$sw" >pilot.log 2>&1 & pids=$!
run --require mine -- cat "$sw/calib"; code=$?
rm -rf "$sw"
[ $code = 0 ] && pass "the job read the mounted file"
tess logs "$task.0" 2>&1 | grep -q 'Permission denied' || broken "$(cat said)"
fail "the pilot took the mount without a word, and the job failed for good: $(tess logs "$task.0" 2>&1)"
