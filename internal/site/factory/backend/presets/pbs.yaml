# OpenPBS and PBS Professional. Neither has a standard resource for scratch space.
start: |
  chunk=1:ncpus=$TESS_CORES
  [ "$TESS_MEMORY_MB" = 0 ] || chunk=$chunk:mem=${TESS_MEMORY_MB}mb
  [ "$TESS_GPUS" = 0 ] || chunk=$chunk:ngpus=$TESS_GPUS
  [ "$TESS_MINUTES" = 0 ] || set -- -l "walltime=$((TESS_MINUTES * 60))" "$@"
  qsub -l "select=$chunk" -S /bin/sh -r n -j oe -o "$TESS_LOG" "$@" -N "$TESS_PILOT"
list: |
  ids=$(qselect -u "$(id -un)")
  [ -n "$ids" ] || exit 0
  # qstat fails if one of them has just ended. Asking for everybody's jobs is slower, but has no such race.
  jobs=$(qstat -f -w $ids 2>/dev/null) || jobs=$(qstat -f -w)
  printf '%s\n' "$jobs" | awk '
    function say() {
      if (state ~ /[RE]/) state = "running"
      else if (state ~ /[FX]/) state = "ended"
      else if (state == "H") state = "held"
      else if (comment ~ /^Can Never Run/) state = "stuck"
      print name, state, id, comment
    }
    /^Job Id: / { if (id) say(); id = $3; name = state = comment = "" }
    $1 == "Job_Name" { name = $3 }
    $1 == "job_state" { state = $3 }
    $1 == "comment" { comment = substr($0, index($0, "=") + 2) }
    END { if (id) say() }'
stop: |
  qdel "$TESS_ID" && exit
  ids=$(qselect -N "$TESS_PILOT")
  [ -z "$ids" ]
