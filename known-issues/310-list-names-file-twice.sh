#!/bin/bash
# A list with sizes names one file twice, once through a link. It is in the dataset once, or the list is refused.
# CONTROL=1 leaves the sizes out.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
mkdir archive/v2; echo 1 >archive/v2/a; ln -s v2 archive/latest
size='\t2'; [ -z "$CONTROL" ] || size=
printf "%s$size\n" v2/a latest/a >list
tess dataset add d --from list >/dev/null 2>said || pass "refused: $(cat said)"
[ "$(tess dataset show d --files | wc -l)" = 1 ] && pass "once"
fail "the file is in the dataset twice"
