# OpenPBS and PBS Professional. Neither has a standard resource for scratch space.
start: |
  chunk=1:ncpus=$TESS_CORES
  [ "$TESS_MEMORY_MB" = 0 ] || chunk=$chunk:mem=${TESS_MEMORY_MB}mb
  [ "$TESS_GPUS" = 0 ] || chunk=$chunk:ngpus=$TESS_GPUS
  [ "$TESS_MINUTES" = 0 ] || set -- -l "walltime=$((TESS_MINUTES * 60))" "$@"
  qsub -l "select=$chunk" -S /bin/sh -r n -j oe -o "$TESS_LOG" "$@" -N "$TESS_PILOT"
list: |
  # Each command asks one server, so it must be the one in qsub's last -q. The queue is left out, since it may route jobs to another.
  queue= before=
  for option; do
    case $before,$option in -q,*) queue=$option ;; *,-q?*) queue=${option#-q} ;; esac
    before=$option
  done
  case $queue in *@?*) at=@${queue#*@} ;; *) at= ;; esac
  ids=$(qselect ${at:+-q "$at"} -u "$(id -un)")
  [ -n "$ids" ] || exit 0
  ids=$(for id in $ids; do echo "${id%%@*}$at"; done)
  # qstat fails if one of them has just ended. Asking for everybody's jobs is slower, but has no such race.
  jobs=$(qstat -f -w $ids 2>/dev/null) || jobs=$(qstat -f -w $at)
  printf '%s\n' "$jobs" | awk -v at="$at" '
    function say() {
      if (state ~ /[RE]/) state = "running"
      else if (state ~ /[FX]/) state = "ended"
      else if (state ~ /[SU]/) { state = "suspended"; comment = "" }
      else if (state == "H") state = "held"
      else if (comment ~ /^Can Never Run/) state = "stuck"
      sub(/@.*/, "", id)
      print name, state, id at, comment
    }
    /^Job Id: / { if (id) say(); id = $3; name = state = comment = "" }
    $1 == "Job_Name" { name = $3 }
    $1 == "job_state" { state = $3 }
    $1 == "comment" { comment = substr($0, index($0, "=") + 2) }
    END { if (id) say() }'
stop: |
  qdel "$TESS_ID" && exit
  case $TESS_ID in *@*) set -- -q "@${TESS_ID#*@}" ;; esac
  ids=$(qselect "$@" -N "$TESS_PILOT")
  [ -z "$ids" ]
