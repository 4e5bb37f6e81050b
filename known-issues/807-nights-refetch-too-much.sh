#!/bin/bash
# A night that a plain scheduler runs with at most 1.3 times its distinct bytes from the origins takes no more under tess's.
# It runs in virtual time. Needs $TESS_SRC.
D=$(mktemp -d) && trap 'rm -rf "$D"' EXIT && cd "$TESS_SRC/cmd/tessbench" && go build -o "$D/tessbench" . || exit 2
python3 -B testdata/late_tasks.py write "$D/nights" ${SEEDS:-84501 84540} >/dev/null || exit 2
python3 -B testdata/late_tasks.py judge "$D/nights" "$D/tessbench" >"$D/table" && exit 0
cat "$D/table"
grep -q "^all " "$D/table" && exit 3 # without its last line, the judge crashed
