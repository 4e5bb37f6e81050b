#!/bin/sh
# Right: a format or expression of {job} is filled in or refused; three jobs never commit with one and the same text as their seed.
# HOW=awk (default): {job:04d} in a pipeline that ends in awk. HOW=sum: {1000+job}. HOW=spaces: {job + 1}.
# CONTROL=1 writes {job}.
. "$(dirname "$0")/lib.sh"
case ${HOW:-awk} in
awk) seed='{job:04d}' tail="| awk '{print \$2}'" ;;
sum) seed='{1000+job}' tail= ;;
*) seed='{job + 1}' tail= ;;
esac
[ "$CONTROL" != 1 ] || seed='{job}'
run --count 3 --output out -- sh -c "echo seed \"$seed\" $tail > out"
case $? in 0) ;; 2) grep -q 'not filled' said && pass refused; broken "$(cat said)" ;; *) broken "$(cat said)" ;; esac
tess get "$task" got >/dev/null 2>said || broken "$(cat said)"
seeds=$(find got -name out -exec cat {} +)
[ -n "$seeds" ] || broken "no outputs"
[ "$(echo "$seeds" | sort -u | wc -l)" = 3 ] || fail "three jobs committed with: $seeds"
pass "three seeds"
