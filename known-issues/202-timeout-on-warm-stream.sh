#!/bin/bash
# A program gives up a streamed read of warm data at its own time limit, though the grid never kept it waiting, and exits 0.
# No short count commits. CONTROL=1 has no time limit.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
head -c 20000000 /dev/urandom >archive/a
tess dataset add d a >/dev/null 2>said && run --dataset d -- cksum {input} || broken "$(cat said)"
limit=1; [ -z "$CONTROL" ] || limit=100
run --dataset d --stream -- sh -c "curl -s --limit-rate 2M --max-time $limit {input} | wc -c" || pass "it did not commit"
[ "$(tess logs --stdout "$task.0")" = 20000000 ] && pass "all was read"
fail "the job committed a count of $(tess logs --stdout "$task.0") of 20000000 bytes"
