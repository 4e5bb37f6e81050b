#!/bin/bash
# `tess logs` of a running job ends with its newest line, also once it has printed more than the grid keeps. CONTROL=1 prints little.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
lines=1500000; [ -z "$CONTROL" ] || lines=10
task=$(tess submit -- sh -c "seq $lines; echo newest; echo printed >&2; sleep 600" 2>said) || broken "$(cat said)"
for _ in $(seq 60); do tess logs --stderr "$task.0" 2>&1 | grep -q printed && break; sleep 1; done
last=$(tess logs --stdout "$task.0" 2>said | tail -1)
[ "$last" = newest ] && pass "the log ends with the newest line"
fail "the log ends with '$last'"
