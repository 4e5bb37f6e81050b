// Package fetch writes the lines by which a pilot's script brings tess to a worker that lacks it.
//
// The script trusts only the hash that it carries. Pilots of one account share a machine's copy,
// and each checks it. A folder that is not the account's own is not used, since its owner could swap the copy afterwards.
// A whole copy is never replaced, since on NFS that would break the pilots that run it on other machines.
package fetch

import (
	_ "embed"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/cmdline"
)

// Program is the shell's word for tess after those lines.
const Program = `"$tess_program"`

//go:embed fetch.sh
var body string

// Lines returns them for `sh -e`. They try the relays in a random order, through the proxy if one is given. ca is the grid's certificate, in DER.
func Lines(r *api.SiteRelease, ca []byte, proxy string) string {
	quote := func(word string) string { return cmdline.Join([]string{word}) }
	var b strings.Builder
	b.WriteString("case $(uname -m) in\n")
	for _, build := range r.GetRelease().GetBuilds() {
		fmt.Fprintf(&b, "%s) tess_sum=%s ;;\n", quote(build.Uname()), quote(build.GetSha256()))
	}
	fmt.Fprintf(&b, "*) echo release %s \"has no build for $(uname -m)\" >&2; exit 1 ;;\nesac\n", quote(r.GetRelease().GetName()))
	relays := slices.Clone(r.GetRelays())
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	fmt.Fprintf(&b, "tess_url=%s tess_proxy=%s\ntess_ticket=%s\ntess_ca=%s\n",
		quote("https://"+auth.ServerName(api.Role_ROLE_RELAY)+api.BuildPath), quote(proxy), quote(r.GetTicket()),
		quote(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ca}))))
	return b.String() + strings.Replace(body, "RELAYS", cmdline.Join(relays), 1)
}
