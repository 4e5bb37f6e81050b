# IBM Spectrum LSF 10.1. A ZOMBI has been killed while its host was out of reach, and stays listed until that host returns.
start: |
  usage=
  [ "$TESS_DISK_MB" = 0 ] || usage=:tmp=${TESS_DISK_MB}MB/host
  [ "$TESS_MEMORY_MB" = 0 ] || { usage=:mem=${TESS_MEMORY_MB}MB/host$usage; set -- -M "${TESS_MEMORY_MB}MB" "$@"; }
  [ "$TESS_GPUS" = 0 ] || set -- -gpu "num=$TESS_GPUS:j_exclusive=yes" "$@"
  [ "$TESS_MINUTES" = 0 ] || set -- -W "$TESS_MINUTES" "$@"
  # The job's report would hide the end of the pilot's output.
  bsub -n "$TESS_CORES" -R "span[hosts=1]${usage:+ rusage[${usage#:}]}" -rn -o /dev/null -e "$TESS_LOG" "$@" -J "$TESS_PILOT"
list: |
  # Some releases fail when there is no job.
  jobs=$(bjobs -noheader -o 'job_name stat jobid pend_reason' 2>&1) || [ "$jobs" = "No unfinished job found" ] || { echo "$jobs" >&2; exit 1; }
  printf '%s\n' "$jobs" | awk '
    $2 == "RUN" { $2 = "running" }
    $2 == "DONE" || $2 == "EXIT" || $2 == "ZOMBI" { $2 = "ended" }
    $2 == "SSUSP" { $2 = "suspended" }
    $2 == "UNKWN" { $2 = "unreachable" }
    $2 == "PSUSP" || $2 == "USUSP" { $2 = "held" }
    $4 == "-" { $4 = "" }
    { print }'
stop: |
  # Plain bkill begins with SIGINT, which leaves a pilot two seconds.
  state() { bjobs -noheader -o stat "$TESS_ID"; }
  [ "$(state)" != RUN ] || set -- -s TERM
  bkill "$@" "$TESS_ID" || state | grep -qE 'DONE|EXIT|ZOMBI'
