#!/bin/bash
# run/disk2 is a mount point whose disk is away, and tess has never seen a file in it. Adding run/ gives both files or is refused.
# CONTROL=1 has the disk there.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
mkdir -p archive/run/disk{1,2}; echo 1 >archive/run/disk1/a
[ -z "$CONTROL" ] || echo 2 >archive/run/disk2/b
tess dataset add d run/ >/dev/null 2>said || pass "refused: $(cat said)"
[ "$(tess dataset show d --files | wc -l)" = 2 ] && pass "both files"
fail "the dataset has 1 of 2 files"
