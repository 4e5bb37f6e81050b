#!/bin/bash
# pilot.TestPilotDrainsBeforeItsEnd passes however slow the machine is. Its process is paused for 7 s as its pilot starts.
# CONTROL=1 lets it run. Needs $TESS_SRC.
D=$(mktemp -d) && trap 'rm -rf "$D"' EXIT && cd "$TESS_SRC/internal/site/pilot" && go test -c -o "$D/test" && mkfifo "$D/said" || exit 2
"$D/test" -test.timeout 90s -test.run '^TestPilotDrainsBeforeItsEnd$' >"$D/said" 2>&1 &
while read -r line; do
	echo "$line"
	if [[ -z $CONTROL && $line == *"asking for work"* ]]; then kill -STOP $!; sleep 7; kill -CONT $!; fi
done <"$D/said"
wait $! || exit 1
