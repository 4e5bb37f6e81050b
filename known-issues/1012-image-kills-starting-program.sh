#!/bin/bash
# A --checkpoint program has 30 s to set up its handler, and gets no signal until it has (checkpoints.md), in an
# --image too. This one takes 4 s, and then needs 1 s. Needs apptainer on PATH. CONTROL=1 leaves the image out.
here=$(dirname "$(readlink -f "$0")"); . "$here/lib.sh"; . "$here/cli_lib.sh"
export APPTAINER_CACHEDIR=$D/apptainer APPTAINER_CONFIGDIR=$D/apptainer
small_image root; cp -L /bin/sleep root/bin/
cat >work.sh <<'EOF'
sleep 4
trap 'echo saved >state; exit 85' TERM
sleep 1
EOF
image=(--image root); [ -z "$CONTROL" ] || image=()
patience=20s run "${image[@]}" --send work.sh --checkpoint state --save-every 2s -- sh work.sh
case $? in 0) pass "the job committed" ;; 75) fail "5 s of work had not committed after 20 s: it is killed as it starts, again and again" ;; *) broken "$(cat said)" ;; esac
