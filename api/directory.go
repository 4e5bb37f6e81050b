package api

import (
	"fmt"
	"slices"
	"time"
)

// Lease is the grid's lease, from which its other short timers derive.
func (d *Directory) Lease() time.Duration { return Duration(d.GetLayout().GetSettings().GetLeaseS()) }

// NewestKey names the key with which the grid signs, or is 0 if that is not known.
func (d *Directory) NewestKey() uint32 {
	if len(d.GetKeyIds()) == 0 {
		return 0
	}
	return d.GetKeyIds()[0]
}

// Node finds a server by name, or returns nil.
func (d *Directory) Node(name string) *Node {
	for _, n := range d.GetNodes() {
		if n.GetName() == name {
			return n
		}
	}
	return nil
}

// Site finds a site by name, or returns nil.
func (d *Directory) Site(name string) *Site {
	for _, s := range d.GetLayout().GetSites() {
		if s.GetName() == name {
			return s
		}
	}
	return nil
}

// Region finds a region by name, or returns nil.
func (d *Directory) Region(name string) *Region {
	for _, r := range d.GetLayout().GetRegions() {
		if r.GetName() == name {
			return r
		}
	}
	return nil
}

// Budget returns the one that a site's factories share, or nil.
func (d *Directory) Budget(site string) *Budget {
	for _, b := range d.GetLayout().GetBudgets() {
		if slices.Contains(b.GetSites(), site) {
			return b
		}
	}
	return nil
}

// SharedLink returns the one that a region is behind, or nil.
func (d *Directory) SharedLink(region string) *SharedLink {
	for _, l := range d.GetLayout().GetSharedLinks() {
		if slices.Contains(l.GetRegions(), region) {
			return l
		}
	}
	return nil
}

// Servers lists the servers of a role in name order: those of one region, or all if region is empty.
func (d *Directory) Servers(role Role, region string) []*Node {
	var nodes []*Node
	for _, n := range d.GetNodes() {
		if n.GetRole() == role && (region == "" || n.GetRegion() == region) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Addresses lists where the nodes listen.
func Addresses(nodes []*Node) []string {
	addresses := make([]string, len(nodes))
	for i, n := range nodes {
		addresses[i] = n.GetAddress()
	}
	return addresses
}

// ForRegion keeps what a reader in a region needs: the settings, the keys' ids, its relays and caches, its sites' caches,
// the stores and the matchmakers.
func (d *Directory) ForRegion(region string) *Directory {
	trimmed := &Directory{Epoch: d.GetEpoch(), KeyIds: d.GetKeyIds(), Layout: &Layout{Settings: d.GetLayout().GetSettings()}}
	for _, n := range d.GetNodes() {
		switch n.GetRole() {
		case Role_ROLE_STORE, Role_ROLE_MATCHMAKER:
			trimmed.Nodes = append(trimmed.Nodes, n)
		case Role_ROLE_RELAY, Role_ROLE_CACHE, Role_ROLE_SITE_CACHE:
			if n.GetRegion() == region {
				trimmed.Nodes = append(trimmed.Nodes, n)
			}
		default:
		}
	}
	return trimmed
}

// ForPilots adds the other regions' caches to ForRegion, since a job's saves may be in any.
func (d *Directory) ForPilots(region string) *Directory {
	trimmed := d.ForRegion(region)
	for _, cache := range d.Servers(Role_ROLE_CACHE, "") {
		if cache.GetRegion() != region {
			trimmed.Nodes = append(trimmed.Nodes, cache)
		}
	}
	return trimmed
}

// FirstAdmin is the name in the credential that a new grid comes with. It is no person's, so no login may have it, and no ban.
const FirstAdmin = "admin"

// User names the user for whom a token acts, if there is one. A token of a site that serves one user is in that user's hands.
func (c *Claims) User() string {
	switch c.GetRole() {
	case Role_ROLE_USER, Role_ROLE_CAPABILITY:
		return c.GetName()
	case Role_ROLE_ADMIN:
		if c.GetId() == "" || c.GetName() == FirstAdmin { // a matchmaker's own has no id
			return ""
		}
		return c.GetName()
	default:
		return c.GetOnlyUser()
	}
}

// TenureID stands for all the logins of one tenure of a name. It is revoked as a token's id is.
func TenureID(name string, tenure uint32) string { return fmt.Sprintf("%s#%d", name, tenure) }

// Refuses reports whether the token has been revoked, its user banned, its login's name given to a robot or another account,
// its share of a dataset withdrawn, or the key of the token behind it retired. It also refuses a user's token that lasts for ever
// and does not say whether it is a person's or a robot's, which no release issues.
func (d *Directory) Refuses(c *Claims) bool {
	return c.GetId() != "" && slices.Contains(d.GetRevoked(), c.GetId()) ||
		c.GetLentTo() != "" && slices.Contains(d.GetRevoked(), c.GetLentTo()) ||
		c.User() != "" && slices.Contains(d.GetBanned(), c.User()) ||
		c.GetRole() == Role_ROLE_USER && c.GetHolder() == Claims_HOLDER_UNSPECIFIED && c.GetExpiresMs() == 0 ||
		c.GetHolder() == Claims_HOLDER_LOGIN && d.hasLostName(c) ||
		(c.GetRole() == Role_ROLE_PILOT || c.GetRole() == Role_ROLE_CAPABILITY) && slices.Contains(d.GetRetiredSiteTokens(), c.GetId()) ||
		slices.ContainsFunc(c.GetAdmissions(), d.hasEnded) ||
		c.GetKeyId() != 0 && len(d.GetKeyIds()) > 0 && c.GetKeyId() < slices.Min(d.GetKeyIds())
}

func (d *Directory) hasLostName(login *Claims) bool {
	return slices.Contains(d.GetRobots(), login.GetName()) || slices.Contains(d.GetRevoked(), TenureID(login.GetName(), login.GetTenure()))
}

// WLCGGroups is the claim in which a WLCG provider lists a person's groups, and the scope that asks for it.
const WLCGGroups = "wlcg.groups"

// AllScopes lists those that a login asks for.
func (p *Provider) AllScopes() []string {
	scopes := append([]string{"openid"}, p.GetScopes()...)
	if p.GetGroupsClaim() == WLCGGroups && !slices.Contains(scopes, WLCGGroups) {
		scopes = append(scopes, WLCGGroups)
	}
	return scopes
}

// Standing is a server's state in a word: down, leader, draining or up.
func (g *GridState) Standing(n *NodeState) string {
	switch {
	case !n.GetUp():
		return "down"
	case n.GetNode().GetName() == g.GetLeader():
		return "leader"
	case n.GetNode().GetDraining():
		return "draining"
	}
	return "up"
}
