#!/usr/bin/env bash
# An ARC compute element on loopback, which runs its jobs on this machine. It needs root, and Debian's nordugrid-arc-arex.
#   arc.sh up DIR           start it, with its state in DIR
#   arc.sh run DIR CMD...   run a command
#   arc.sh down DIR         stop it, and its jobs
# Listens on $PEER_PORT (default 18443). DIR/ca is its authority's folder, and DIR/user.pem the certificate and key of a user.
# If $PEER_ISSUER is set it takes that issuer's tokens too. DIR/issuer.pem has a certificate and key for it.
# The package's start scripts are not used, since they listen on every address and ask a time server.
set -euo pipefail
usage() { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
[ $# -ge 2 ] || usage
cmd=$1 dir=$(realpath -m "$2")
shift 2

certify() {
  openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj "/O=peer/CN=$2" -CA "$dir/ca/ca.pem" -CAkey "$dir/ca.key" -keyout "$dir/$1.key" -out "$dir/$1.crt" \
    -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost,IP:127.0.0.1 2>/dev/null
  (umask 077 && cat "$dir/$1.crt" "$dir/$1.key" >"$dir/$1.pem")
}

up() {
  local port=${PEER_PORT:-18443}
  mkdir -p "$dir"/{ca,control,sessions,tmp,work}
  chmod 1777 "$dir/tmp" "$dir/work"
  openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /O=peer/CN=authority -keyout "$dir/ca.key" -out "$dir/ca/ca.pem" 2>/dev/null
  openssl rehash "$dir/ca"
  certify host localhost
  certify issuer localhost
  certify user factory
  cat >"$dir/arc.conf" <<CONF
[common]
hostname = localhost
x509_host_key = $dir/host.key
x509_host_cert = $dir/host.crt
x509_cert_dir = $dir/ca
[authtokens]
[authgroup:users]
subject = /O=peer/CN=factory
authtokens = * ${PEER_ISSUER:-none} * * *
[mapping]
map_to_user = users nobody:nogroup
[lrms]
lrms = fork
[arex]
controldir = $dir/control
sessiondir = $dir/sessions
tmpdir = $dir/tmp
logfile = $dir/arex.log
joblog = $dir/jobs.log
helperlog = $dir/helper.log
pidfile = $dir/arex.pid
wakeupperiod = 2
[arex/ws]
wsurl = https://127.0.0.1:$port/arex
[arex/ws/jobs]
allowaccess = users
[infosys]
logfile = $dir/info.log
[infosys/glue2]
[infosys/cluster]
[queue:grid]
CONF
  /usr/lib/arc/arcconfig-parser --config "$dir/arc.conf" --runconfig "$dir/arex.cfg" --save
  cat >"$dir/arched.xml" <<XML
<ArcConfig xmlns="http://www.nordugrid.org/schemas/ArcConfig/2007" xmlns:tcp="http://www.nordugrid.org/schemas/ArcMCCTCP/2007" xmlns:arex="http://www.nordugrid.org/schemas/a-rex/Config">
  <Server><PidFile>$dir/arex.pid</PidFile><Logger><File>$dir/arex.log</File><Level>INFO</Level></Logger></Server>
  <ModuleManager><Path>/usr/lib/arc/</Path></ModuleManager>
  $(printf '<Plugins><Name>%s</Name></Plugins>' mcctcp mcctls mcchttp mccsoap arex identitymap arcshc arcshclegacy arcshcotokens)
  <Chain>
    <Component name="tcp.service" id="tcp"><next id="tls"/>
      <tcp:Listen><tcp:Interface>127.0.0.1</tcp:Interface><tcp:Port>$port</tcp:Port><tcp:Version>4</tcp:Version></tcp:Listen></Component>
    <Component name="tls.service" id="tls"><next id="http"/><ClientAuthn>false</ClientAuthn>
      <KeyPath>$dir/host.key</KeyPath><CertificatePath>$dir/host.crt</CertificatePath><CACertificatesDir>$dir/ca</CACertificatesDir></Component>
    <Component name="http.service" id="http"><next id="soap">POST</next><next id="plexer"/>
      <SecHandler name="otokens.handler" event="incoming"/>
      <SecHandler name="arclegacy.handler" event="incoming"><ConfigFile>$dir/arex.cfg</ConfigFile></SecHandler></Component>
    <Component name="soap.service" id="soap"><next id="plexer"/><ContinueNonSOAP>true</ContinueNonSOAP></Component>
    <Plexer name="plexer.service" id="plexer"><next id="a-rex">^/arex</next></Plexer>
    <Service name="a-rex" id="a-rex">
      <SecHandler name="arclegacy.map" event="incoming"><ConfigBlock><ConfigFile>$dir/arex.cfg</ConfigFile><BlockName>mapping</BlockName></ConfigBlock></SecHandler>
      <arex:endpoint>https://127.0.0.1:$port/arex</arex:endpoint><arex:gmconfig>$dir/arex.cfg</arex:gmconfig></Service>
  </Chain>
</ArcConfig>
XML
  # The fork back end signals only its own wrapper. A batch system signals the whole job, and so does this copy.
  # shellcheck disable=SC2016
  sed 's|kill -TERM .*|&; for p in /proc/[0-9]*; do [ "$(readlink $p/cwd)" != "$joboption_directory" ] \|\| kill -TERM ${p#/proc/}; done|' \
    /usr/share/arc/cancel-fork-job >"$dir/cancel"
  chmod +x "$dir/cancel"
  # It looks for an issuer's authority in only one folder, so it is shown its own there.
  # shellcheck disable=SC2016
  env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin ARC_LOCATION=/usr X509_CERT_DIR="$dir/ca" X509_USER_CERT="$dir/host.crt" X509_USER_KEY="$dir/host.key" \
    setsid unshare -m sh -c 'mount --bind "$0/ca" /etc/grid-security/certificates &&
      mount --bind "$0/cancel" /usr/share/arc/cancel-fork-job && exec arched -f -c "$0/arched.xml"' "$dir" >"$dir/arched.out" 2>&1 </dev/null &
  echo $! >"$dir/arched.pid"
  for _ in $(seq 300); do
    curl -sf --noproxy '*' --capath "$dir/ca" --cert "$dir/user.pem" "https://127.0.0.1:$port/arex/rest/1.0/jobs" >/dev/null && return
    sleep 0.2
  done
  cat "$dir/arched.out" "$dir/arex.log" >&2
  down
  exit 1
}

down() {
  local pid process
  if pid=$(cat "$dir/arched.pid" 2>/dev/null) && grep -qsF "$dir/" "/proc/$pid/cmdline"; then
    kill -KILL -- "-$pid"
  fi
  for process in /proc/[0-9]*; do # its helpers name its files, and its jobs work in its folder
    if [[ $(readlink "$process/cwd") == "$dir"/sessions/* ]] || grep -qsF "$dir/arex.cfg" "$process/cmdline"; then
      kill -KILL "${process#/proc/}" 2>/dev/null || true
    fi
  done
}

case $cmd in
up | down) "$cmd" ;;
run) exec "$@" ;;
*) usage ;;
esac
