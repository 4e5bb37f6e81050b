#!/usr/bin/env bash
# A one-machine HTCondor pool on loopback, tuned for throughput.
#   htcondor.sh install DIR       unpack HTCondor into DIR/condor, on Debian 12 or later
#   htcondor.sh up DIR [SLOTS]    start a pool (default 64 slots) with its state in DIR
#   htcondor.sh bench DIR JOBS    time one job on the idle pool, then JOBS trivial jobs
#   htcondor.sh deep DIR JOBS     queue JOBS that fit no slot; time that, a status call and a restart
#   htcondor.sh run DIR CMD...    run a command, such as condor_q, against the pool
#   htcondor.sh down DIR          stop it
# $CONDOR_PREFIX has HTCondor's bin and sbin (default /usr; after an install, DIR/condor/usr). Listens on $PEER_PORT
# (default 9619). Root's pool runs as $PEER_USER (default daemon), who must be able to reach DIR.
# $PEER_CONFIG may hold extra lines of configuration.
set -euo pipefail
export LC_ALL=C
usage() { sed -n '2,11s/^# \?//p' "$0" >&2; exit 2; }
die() { echo "htcondor.sh: $1" >&2; exit 1; }
[ $# -ge 2 ] || usage
cmd=$1 dir=$(realpath -m "$2")
shift 2
export CONDOR_CONFIG=$dir/condor_config
[[ $cmd == up || $cmd == install ]] || [ -f "$CONDOR_CONFIG" ] || die "no pool in $dir"
prefix=${CONDOR_PREFIX:-/usr}
PATH=$PATH:$prefix/bin:$prefix/sbin
user=$(id -un) as=()
if [ "$EUID" = 0 ]; then
  user=${PEER_USER:-daemon}
  as=(setpriv --reuid "$user" --regid "$(id -g "$user")" --clear-groups env "HOME=$dir")
fi

running() { [ -s "$dir/pid" ] && grep -qsF "$dir/pid" "/proc/$(<"$dir/pid")/cmdline"; }
since() { awk -v a="$1" -v b="$EPOCHREALTIME" 'BEGIN {printf "%.3f", b - a}'; }

# HTCondor's daemons are in Debian from 13 on. They are unpacked with all their libraries, and pointed at those.
install() {
  local apt=$dir/apt root=$dir/condor mirror libraries loader file
  # shellcheck disable=SC2016 # apt expands it.
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
  [ -n "$mirror" ] || die "apt knows no Debian mirror; run apt-get update"
  rm -rf "$apt" "$root"
  mkdir -p "$apt"/{lists,archives}/partial "$apt/none" "$root"
  : >"$apt/status"
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" >"$apt/sources.list"
  local options=(-qq -o "Dir::State=$apt" -o "Dir::State::status=$apt/status" -o "Dir::Cache=$apt"
    -o "Dir::Etc::SourceList=$apt/sources.list" -o "Dir::Etc::SourceParts=$apt/none")
  apt-get "${options[@]}" update
  apt-get "${options[@]}" install -y --download-only --no-install-recommends condor patchelf
  for file in "$apt"/archives/*.deb; do dpkg -x "$file" "$root"; done
  libraries=$root/usr/lib/$(uname -m)-linux-gnu
  loader=$(echo "$libraries"/ld-linux-*)
  while read -r file; do
    [ "$(head -c 4 "$file" | tr -d '\0')" = $'\x7fELF' ] || continue
    "$loader" --library-path "$libraries" "$root/usr/bin/patchelf" --set-interpreter "$loader" \
      --force-rpath --set-rpath "$libraries:$root/usr/lib:$root/usr/lib/condor" "$file"
  done < <(find "$root"/usr/{bin,sbin} -type f -name 'condor_*')
  rm -r "$apt"
}

start() {
  local deadline=$((SECONDS + $1))
  "${as[@]}" condor_master -pidfile "$dir/pid"
  until "${as[@]}" condor_q -totals >/dev/null 2>&1; do
    sleep 0.1
    { running || [ ! -s "$dir/pid" ]; } && [ "$SECONDS" -lt "$deadline" ] || die "the pool did not come up; see $dir/log"
  done
}

up() {
  local slots=${1:-64}
  hash condor_master || die "HTCondor is not installed"
  if running; then die "already running in $dir"; fi
  mkdir -p "$dir"/{log,spool,execute,work}
  # Static slots whose claims are kept let the schedd start each job without the negotiator.
  cat >"$CONDOR_CONFIG" <<CONF
RELEASE_DIR = $prefix
LOCAL_DIR = $dir
$(<"$(dirname "$0")/../internal/bench/peer/condor_loopback")
DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD
COLLECTOR_HOST = 127.0.0.1:${PEER_PORT:-9619}
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
ALLOW_READ = 127.0.0.1
ALLOW_WRITE = $user@*
ALLOW_DAEMON = \$(ALLOW_WRITE)
ALLOW_NEGOTIATOR = \$(ALLOW_WRITE)
ALLOW_ADMINISTRATOR = \$(ALLOW_WRITE)
NUM_CPUS = $slots
MEMORY = $((slots * 1024))
NUM_SLOTS_TYPE_1 = $slots
SLOT_TYPE_1 = cpus=1
SLOT_TYPE_1_PARTITIONABLE = false
CLAIM_WORKLIFE = -1
NEGOTIATOR_INTERVAL = 1
NEGOTIATOR_MIN_INTERVAL = 0
NEGOTIATOR_CYCLE_DELAY = 0
SCHEDD_MIN_INTERVAL = 0
UPDATE_INTERVAL = 5
MAX_JOBS_PER_OWNER = 10000000
MAX_JOBS_PER_SUBMISSION = 10000000
${PEER_CONFIG:-}
CONF
  [ "$EUID" != 0 ] || chown -R "$user" "$dir"
  cd "$dir"
  trap down EXIT # leave nothing behind if the start fails
  start 60
  for _ in {1..60}; do
    if [ "$("${as[@]}" condor_status -af Cpus 2>/dev/null | awk '{n += $1} END {print n}')" = "$slots" ]; then
      trap - EXIT
      return
    fi
    sleep 1
  done
  die "the slots did not appear; see $dir/log"
}

# submit COUNT LINE...: the jobs share the pool's file system, so nothing is transferred.
submit() { printf '%s\n' 'should_transfer_files = no' "${@:2}" "queue $1" | "${as[@]}" condor_submit -terse >/dev/null; }

bench() {
  local jobs=${1:?bench needs JOBS} t0 took ok
  cd "$dir/work"
  rm -f events
  t0=$EPOCHREALTIME
  submit 1 'executable = /bin/date' 'arguments = +%s.%N' 'output = started' 'log = events'
  "${as[@]}" condor_wait -wait 120 events >/dev/null || die "the job did not finish"
  awk -v t="$t0" '{printf "submit_to_start_s %.3f\n", $1 - t}' started
  rm events
  t0=$EPOCHREALTIME
  submit "$jobs" 'executable = /bin/true' 'log = events'
  "${as[@]}" condor_wait -wait 1800 events >/dev/null || die "the jobs did not finish"
  took=$(since "$t0")
  ok=$(grep -c 'Normal termination (return value 0)' events || true)
  [ "$ok" = "$jobs" ] || die "only $ok of $jobs jobs succeeded"
  awk -v n="$jobs" -v s="$took" 'BEGIN {printf "jobs %d seconds %.2f jobs_per_s %.1f\n", n, s, n / s}'
}

schedd_kb() { awk '/^VmRSS/ {print $2}' "/proc/$(pgrep -P "$(<"$dir/pid")" condor_schedd)/status"; }

deep() {
  local jobs=${1:?deep needs JOBS} t0 before
  cd "$dir/work"
  before=$(schedd_kb) t0=$EPOCHREALTIME
  # shellcheck disable=SC2016 # HTCondor expands it.
  submit "$jobs" 'executable = /bin/true' 'arguments = file-$(Process).root' 'request_cpus = 2'
  echo "submit_s $(since "$t0")"
  echo "bytes_per_job $((($(schedd_kb) - before) * 1024 / jobs))"
  t0=$EPOCHREALTIME
  "${as[@]}" condor_q | grep -q " $jobs idle" || die "the jobs are not all queued"
  echo "status_s $(since "$t0")"
  down
  t0=$EPOCHREALTIME
  start 3600
  echo "restart_s $(since "$t0")"
}

down() {
  running || return 0
  kill -QUIT "$(<"$dir/pid")"
  for _ in {1..600}; do
    running || return 0
    sleep 0.2
  done
  die "the master is still running"
}

case $cmd in
  install | up | bench | deep | down) "$cmd" "$@" ;;
  run) exec "${as[@]}" "$@" ;;
  *) usage ;;
esac
