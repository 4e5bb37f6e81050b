#!/usr/bin/env bash
# A scenario's night on HTCondor and XCache, beside tess. See docs/reference/benchmarks.md.
#   night.sh install TOOLS              unpack HTCondor and XRootD into the folder TOOLS
#   night.sh peer TOOLS DIR OPTION...   tessbench peer DIR OPTION...
#   night.sh tess TOOLS DIR OPTION...   tessbench replay DIR OPTION...
# Installing needs Debian 12 or later, cc and micromamba, and changes nothing outside TOOLS. Running needs root,
# and the account nobody must be able to reach TOOLS. $TESSBENCH is the program (default: tessbench).
set -euo pipefail
usage() { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
[ $# -ge 2 ] || usage
cmd=$1 tools=$(realpath -m "$2")
shift 2

# Both systems get a network with only loopback, since XRootD listens on every address. Nothing outlives the run.
# All machines share its one address, whose ports HTCondor would use up if each closed connection kept one for a minute.
alone() {
  exec unshare --net --pid --fork --kill-child --mount-proc \
    bash -c 'ip link set lo up && echo 0 >/proc/sys/net/ipv4/tcp_max_tw_buckets && "$@"; exit' - "${TESSBENCH:-tessbench}" "$@"
}

case $cmd in
  install)
    bash "$(dirname "$0")/htcondor.sh" install "$tools"
    cc -O2 -shared -fPIC -o "$tools/condor/usr/lib/fastclock.so" "$(dirname "$0")/fastclock.c"
    [ -x "$tools/xrootd/bin/xrootd" ] || micromamba create -q -y -p "$tools/xrootd" -c conda-forge xrootd </dev/null
    ;;
  peer) alone peer "$@" --condor "$tools/condor/usr" --xrootd "$tools/xrootd" ;;
  tess) alone replay "$@" ;;
  *) usage ;;
esac
