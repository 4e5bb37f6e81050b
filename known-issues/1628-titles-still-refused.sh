#!/bin/sh
# Right: titles and other programs' braces "need nothing" (jobs.md). 0.5.0 took all these. CONTROL=1 gives each its --text.
. "$(dirname "$0")/lib.sh"
refused=
try() {
  tess submit ${CONTROL:+--text "$2"} --each "$1=1,2" -- echo "{$1}" "$3" >/dev/null 2>said && return
  grep -q 'not filled' said || broken "$(cat said)"
  refused="$refused $3"
}
try mass 'mass.*' 'rgx{mass.*}' # Combine's --freezeParameters
try jet jet-1 'p_{T}^{jet-1}'
try jet jet-mass '#scale[0.8]{jet-mass}'
try jet jet-mass '$\rm{jet-mass}$'
try n n-1 '$2^{n-1}$'
[ -z "$refused" ] || fail "refused:$refused"
pass "all are taken"
