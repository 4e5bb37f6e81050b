#!/bin/sh
# Right: what looks like a placeholder and would not be filled is refused (jobs.md). CONTROL=1 leaves out the format, the = and the sum.
. "$(dirname "$0")/lib.sh"
if [ "$CONTROL" = 1 ]; then set -- '{seed}' '{job}'; else set -- '{seed:d}' '{job=}' '{1000+{job}}' '{{job}:04d}'; fi
text=
for seed; do
  run --count 2 -- echo --seed "$seed"
  case $? in
    0) ! tess logs "$task.0" --stdout | grep -q '{' || text="$text $seed" ;;
    2) grep -q 'not filled' said || broken "$(cat said)" ;;
    *) broken "$(cat said)" ;;
  esac
done
[ -z "$text" ] || fail "jobs committed with braces for a seed:$text"
pass "all are refused or filled"
