#!/usr/bin/env bash
# A scenario's night on HTCondor and XCache, beside tess. See docs/benchmarks.md.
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

# HTCondor's daemons are in Debian from 13 on. They are unpacked with all their libraries, and pointed at those.
install_condor() {
  local apt=$tools/apt root=$tools/condor mirror libraries loader file
  # shellcheck disable=SC2016 # apt expands it.
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
  [ -n "$mirror" ] || { echo "night.sh: apt knows no Debian mirror; run apt-get update" >&2; exit 1; }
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
  cc -O2 -shared -fPIC -o "$root/usr/lib/fastclock.so" "$(dirname "$0")/fastclock.c"
  rm -r "$apt"
}

# Both systems get a network with only loopback, since XRootD listens on every address. Nothing outlives the run.
alone() {
  exec unshare --net --pid --fork --kill-child --mount-proc \
    bash -c 'ip link set lo up && "$@"; exit' - "${TESSBENCH:-tessbench}" "$@"
}

case $cmd in
  install)
    install_condor
    [ -x "$tools/xrootd/bin/xrootd" ] || micromamba create -q -y -p "$tools/xrootd" -c conda-forge xrootd </dev/null
    ;;
  peer) alone peer "$@" --condor "$tools/condor/usr" --xrootd "$tools/xrootd" ;;
  tess) alone replay "$@" ;;
  *) usage ;;
esac
