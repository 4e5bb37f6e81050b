#!/bin/bash
# The client of 0.7.0 ($TESS_07) exports a task with a removed job from an upgraded grid. It must fail, or say what is lacking.
# CONTROL=1 uses the new client.
. "$(dirname "$(readlink -f "$0")")/outputs_lib.sh"
client=$TESS_07; [ -z "$CONTROL" ] || client=tess
run --count 3 --output s -- sh -c 'echo {job} >s' && tess rm "$task.1" 2>said || broken "$(cat said)"
"$client" export "$task" e:skim >said 2>&1
code=$?
grep -q 'removed\|lacks' said && pass "$(cat said)"
[ $code = 0 ] || broken "$(cat said)"
fail "the folder lacks job 1, and export exits 0: $(cat said)"
