tess_dir=${TMPDIR:-/tmp}/tess-builds-$(id -u)
mkdir -m 755 "$tess_dir" 2>/dev/null || :
if [ -L "$tess_dir" ] || [ ! -d "$tess_dir" ] || [ ! -O "$tess_dir" ]; then tess_dir=$(mktemp -d); fi
tess_program=$tess_dir/$tess_sum/tess
tess_whole() { [ -f "$1" ] && [ "$(sha256sum <"$1")" = "$tess_sum  -" ]; }
for tess_pause in 0 2 10; do
  tess_whole "$tess_program" && break
  sleep "$tess_pause"
  mkdir -p "$tess_dir/$tess_sum"
  tess_part=$(mktemp -d "$tess_dir/part.XXXXXX")
  printf '%s' "$tess_ca" >"$tess_part/ca"
  for tess_relay in RELAYS; do
    printf 'header = "Authorization: Bearer %s"\n' "$tess_ticket" |
      curl -q -fsS -K - --connect-timeout 20 --speed-time 300 ${tess_proxy:+--noproxy "" --proxy "$tess_proxy"} \
        --cacert "$tess_part/ca" --connect-to "::$tess_relay" "$tess_url$tess_sum?paused=$tess_pause" | gzip -dc >"$tess_part/tess" 2>/dev/null || continue
    if tess_whole "$tess_part/tess"; then
      chmod 555 "$tess_part/tess"
      ln "$tess_part/tess" "$tess_program" 2>/dev/null || tess_whole "$tess_program" || mv -f "$tess_part/tess" "$tess_program"
      rm -rf "$tess_part"
      break 2
    fi
    echo "$tess_relay sent another build than $tess_sum" >&2
  done
  rm -rf "$tess_part"
  [ "$tess_pause" != 10 ] || { echo "cannot fetch tess into $tess_dir, which takes room, curl, gzip and sha256sum" >&2; exit 1; }
done
touch "$tess_dir/$tess_sum"
find "$tess_dir" -mindepth 1 -maxdepth 1 -mtime +7 -exec rm -rf {} + 2>/dev/null || :
