#!/bin/bash
# Thirty jobs of `true` on a pilot whose --dir lies in a --mount take a moment (0.3 s in 0.5.0), whatever else is in that folder.
# Here it holds 950 (or N) empty folders, such as batch jobs leave in a scratch space. CONTROL=1 puts a file into each of them.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
mkdir scratch; (cd scratch && mkdir $(seq "${N:-950}") && { [ -z "$CONTROL" ] || for d in *; do : >"$d/f"; done; })
tess pilot --join @grid/join/r0-s0.site --dir "$D/scratch/pilot" --tag mine --slots 2 --mount "$D/scratch" >pilot.log 2>&1 & pids=$!
patience=40s run --require mine -- true || broken "the first job: $(cat said)"
began=$(date +%s%N); patience=60s run --require mine --count 30 -- true; code=$?; ms=$((($(date +%s%N) - began) / 1000000))
cpu=$(awk -v hz="$(getconf CLK_TCK)" '{print ($14 + $15) / hz}' "/proc/$pids/stat")
[ $code = 0 ] || [ $code = 75 ] || broken "$(cat said)"
[ $code = 0 ] && [ $ms -lt 10000 ] && pass "30 jobs took $ms ms; the pilot used $cpu s of CPU"
fail "30 jobs of true took $ms ms (wait gave $code); the pilot used $cpu s of CPU"
