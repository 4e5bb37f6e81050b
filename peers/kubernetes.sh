#!/usr/bin/env bash
# A Kubernetes API server with etcd, on loopback. It has no nodes, scheduler or controllers.
#   kubernetes.sh up DIR           start it, with its state in DIR and its certificate in DIR/certs/apiserver.crt
#   kubernetes.sh run DIR CMD...   run a command, such as kubectl, as its admin
#   kubernetes.sh down DIR         stop it
# $KUBERNETES_PREFIX/bin, or else PATH, has the programs of conda-forge's kubernetes-server, kubernetes-client and etcd.
# Listens on $PEER_PORT (default 16443) and the next two ports.
set -euo pipefail
usage() { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
die() { echo "kubernetes.sh: $1" >&2; exit 1; }
[ $# -ge 2 ] || usage
cmd=$1 dir=$(realpath -m "$2")
shift 2
export KUBECONFIG=$dir/kubeconfig KUBECACHEDIR=$dir/cache
[ "$cmd" = up ] || [ -f "$KUBECONFIG" ] || die "no server in $dir"
PATH=${KUBERNETES_PREFIX:+$KUBERNETES_PREFIX/bin:}$PATH

# Prints the named daemon's pid, if that process still belongs to this server.
daemon_pid() {
  local pid
  pid=$(cat "$dir/$1.pid" 2>/dev/null) && grep -qsF "$dir/" "/proc/$pid/cmdline" && echo "$pid"
}

daemon() {
  "$@" >"$dir/$1.log" 2>&1 </dev/null &
  echo $! >"$dir/$1.pid"
}

up() {
  local port=${PEER_PORT:-16443} token
  local clients=http://127.0.0.1:$((port + 1)) peers=http://127.0.0.1:$((port + 2))
  if daemon_pid etcd >/dev/null; then die "already running in $dir"; fi
  umask 077
  mkdir -p "$dir/work"
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >"$dir/tokens.csv"
  openssl ecparam -genkey -name prime256v1 -noout -out "$dir/accounts.key"
  cat >"$KUBECONFIG" <<CONF
current-context: peer
contexts: [{name: peer, context: {cluster: peer, user: admin}}]
clusters: [{name: peer, cluster: {server: "https://127.0.0.1:$port", certificate-authority: certs/apiserver.crt}}]
users: [{name: admin, user: {token: "$token"}}]
CONF
  trap down EXIT # leave nothing behind if the start fails
  daemon etcd --data-dir "$dir/etcd" --listen-client-urls "$clients" --advertise-client-urls "$clients" \
    --listen-peer-urls "$peers" --initial-advertise-peer-urls "$peers" --initial-cluster "default=$peers"
  daemon kube-apiserver --etcd-servers "$clients" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "$port" \
    --endpoint-reconciler-type none --service-cluster-ip-range 192.0.2.0/24 --cert-dir "$dir/certs" \
    --token-auth-file "$dir/tokens.csv" --authorization-mode RBAC --service-account-issuer "https://127.0.0.1:$port" \
    --service-account-key-file "$dir/accounts.key" --service-account-signing-key-file "$dir/accounts.key"
  for _ in {1..240}; do
    sleep 0.5
    if kubectl get --raw /readyz >/dev/null 2>&1; then
      trap - EXIT
      return
    fi
    daemon_pid kube-apiserver >/dev/null || break
  done
  die "the server did not come up: $(tail -n 3 "$dir/kube-apiserver.log")"
}

down() {
  local name pid
  for name in kube-apiserver etcd; do
    pid=$(daemon_pid "$name") || continue
    kill -KILL "$pid"
    while daemon_pid "$name" >/dev/null; do sleep 0.05; done
  done
}

case $cmd in
  up | down) "$cmd" ;;
  run) exec "$@" ;;
  *) usage ;;
esac
