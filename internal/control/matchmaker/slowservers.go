package matchmaker

import (
	"fmt"
	"slices"
	"strings"

	"example.org/tess/api"
)

// A slowServer is one that others go around. As with a dead one that has a stand-in, that fails no check.
type slowServer struct {
	*api.Node
	servers []string
	pilots  uint32
}

// Among many pilots some always have a bad link of their own.
const pilotsPerWitness = 50

func serves(n *api.Node, site *api.SiteState) bool {
	if n.GetRole() == api.Role_ROLE_SITE_CACHE {
		return n.GetSite() == site.GetName()
	}
	return n.GetRegion() == "" || n.GetRegion() == site.GetRegion()
}

func slowServers(state *api.GridState) (found []slowServer) {
	by := map[string][]string{}
	for _, n := range state.GetNodes() {
		for _, name := range n.GetStatus().GetFindsSlow() {
			if n.GetUp() {
				by[name] = append(by[name], n.GetNode().GetName())
			}
		}
	}
	for _, n := range state.GetNodes() {
		name, pilots := n.GetNode().GetName(), uint32(0)
		for _, site := range state.GetSites() {
			if serves(n.GetNode(), site) {
				pilots += site.GetPilots()
			}
		}
		if s := (slowServer{n.GetNode(), by[name], state.GetSlowForPilots()[name]}); n.GetUp() && (len(s.servers) > 0 || s.pilots > max(pilots/pilotsPerWitness, min(pilots/2, 1))) {
			found = append(found, s)
		}
	}
	return found
}

func slowWarnings(state *api.GridState) (warnings []string) {
	const named = 3
	for _, s := range slowServers(state) {
		who := slices.Clone(s.servers[:min(len(s.servers), named)])
		if len(s.servers) > named {
			who = append(who, fmt.Sprintf("%d more", len(s.servers)-named))
		}
		if s.pilots > 0 {
			who = append(who, fmt.Sprintf("%d of the pilots", s.pilots))
		}
		warnings = append(warnings, fmt.Sprintf("%s %s is far slower than its peers, so these go around it: %s", s.GetRole().Word(), s.GetName(), strings.Join(who, ", ")))
	}
	return warnings
}
