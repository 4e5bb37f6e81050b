package cli

import (
	"fmt"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// gridFile is grid.yaml.
type gridFile struct {
	Version      int                `yaml:"version,omitempty"`
	Regions      []regionEntry      `yaml:"regions"`
	Shared       []sharedEntry      `yaml:"shared_links,omitempty"`
	Origins      []originEntry      `yaml:"origins,omitempty"`
	Groups       []groupEntry       `yaml:"groups,omitempty"`
	Destinations []destinationEntry `yaml:"destinations,omitempty"`
	Budgets      []budgetEntry      `yaml:"budgets,omitempty"`
	Settings     settingsEntry      `yaml:"settings"`
	Login        *providerEntry     `yaml:"login,omitempty"`
}

const gridFileVersion = 1

type regionEntry struct {
	Name      string                `yaml:"name"`
	Link      units.Rate            `yaml:"link,omitempty"`
	Sites     []string              `yaml:"sites,flow"`
	SiteLinks map[string]units.Rate `yaml:"site_links,flow,omitempty"`
}

type sharedEntry struct {
	Name    string     `yaml:"name"`
	Link    units.Rate `yaml:"link"`
	Regions []string   `yaml:"regions,flow"`
}

type originEntry struct {
	Name   string     `yaml:"name"`
	Egress units.Rate `yaml:"egress"`
}

type groupEntry struct {
	Name   string     `yaml:"name"`
	Weight float64    `yaml:"weight,omitempty"`
	Quota  units.Size `yaml:"quota,omitempty"`
}

type destinationEntry struct {
	Name        string   `yaml:"name"`
	URL         string   `yaml:"url"`
	Credentials string   `yaml:"credentials,omitempty"`
	CA          string   `yaml:"ca,omitempty"`
	Users       string   `yaml:"users,omitempty"`
	Groups      string   `yaml:"groups,omitempty"`
	Cert        string   `yaml:"cert,omitempty"`
	OAuth       string   `yaml:"oauth,omitempty"`
	Durable     bool     `yaml:"durable,omitempty"`
	Stores      []string `yaml:"stores,flow,omitempty"`
	Region      string   `yaml:"region,omitempty"`
	Transfers   uint32   `yaml:"transfers,omitempty"`
}

type budgetEntry struct {
	Name     string   `yaml:"name"`
	Sites    []string `yaml:"sites,flow"`
	MaxCores *uint32  `yaml:"max_cores,omitempty"`
	PerHour  *float64 `yaml:"per_hour,omitempty"`
}

type settingsEntry struct {
	Lease             units.Duration `yaml:"lease,omitempty"`
	Policy            string         `yaml:"policy,omitempty"`
	HalfLife          units.Duration `yaml:"half_life,omitempty"`
	MaxWait           units.Duration `yaml:"max_wait,omitempty"`
	MaxQueued         uint64         `yaml:"max_queued,omitempty"`
	MaxQueuedPerUser  uint64         `yaml:"max_queued_per_user,omitempty"`
	MaxRunningPerUser uint32         `yaml:"max_running_per_user,omitempty"`
	OutputQuota       units.Size     `yaml:"output_quota,omitempty"`
	MaxOutput         units.Size     `yaml:"max_output,omitempty"`
	MaxLog            units.Size     `yaml:"max_log,omitempty"`
	Copies            uint32         `yaml:"copies,omitempty"`
	KeepOutputs       units.Duration `yaml:"keep_outputs,omitempty"`
}

type providerEntry struct {
	Issuer      string   `yaml:"issuer"`
	ClientID    string   `yaml:"client_id"`
	Secret      string   `yaml:"client_secret,omitempty"`
	UserClaim   string   `yaml:"user_claim,omitempty"`
	GroupsClaim string   `yaml:"groups_claim,omitempty"`
	AllowGroups []string `yaml:"allow_groups,flow"`
	Scopes      []string `yaml:"scopes,flow,omitempty"`
}

// check finds what a layout would no longer show.
func (f *gridFile) check() error {
	for _, r := range f.Regions {
		for _, site := range slices.Sorted(maps.Keys(r.SiteLinks)) {
			if !slices.Contains(r.Sites, site) {
				return fmt.Errorf("region %s gives a link for %q, which is not among its sites", r.Name, site)
			}
		}
	}
	return nil
}

func (f *gridFile) layout() *api.Layout {
	s := f.Settings
	l := &api.Layout{Settings: &api.Settings{
		LeaseS: s.Lease.Std().Seconds(), Policy: s.Policy, HalfLifeS: s.HalfLife.Std().Seconds(), MaxWaitS: s.MaxWait.Std().Seconds(),
		MaxQueued: s.MaxQueued, MaxQueuedPerUser: s.MaxQueuedPerUser, MaxRunningPerUser: s.MaxRunningPerUser,
		KeepOutputsS:     s.KeepOutputs.Std().Seconds(),
		OutputQuotaBytes: int64(s.OutputQuota), MaxOutputBytes: int64(s.MaxOutput), MaxLogBytes: int64(s.MaxLog), Copies: s.Copies,
	}}
	for _, r := range f.Regions {
		l.Regions = append(l.Regions, &api.Region{Name: r.Name, LinkBytesPerS: float64(r.Link)})
		for _, site := range r.Sites {
			l.Sites = append(l.Sites, &api.Site{Name: site, Region: r.Name, LinkBytesPerS: float64(r.SiteLinks[site])})
		}
	}
	for _, shared := range f.Shared {
		l.SharedLinks = append(l.SharedLinks, &api.SharedLink{Name: shared.Name, LinkBytesPerS: float64(shared.Link), Regions: shared.Regions})
	}
	for _, o := range f.Origins {
		l.Origins = append(l.Origins, &api.OriginLimit{Name: o.Name, EgressBytesPerS: float64(o.Egress)})
	}
	for _, g := range f.Groups {
		l.Groups = append(l.Groups, &api.Group{Name: g.Name, Weight: g.Weight, QuotaBytes: int64(g.Quota)})
	}
	for _, d := range f.Destinations {
		l.Destinations = append(l.Destinations, &api.Destination{
			Name: d.Name, Url: d.URL, Credentials: d.Credentials, Ca: d.CA, Users: d.Users, Groups: d.Groups,
			Cert: d.Cert, Oauth: d.OAuth, Durable: d.Durable, Stores: d.Stores, Region: d.Region, Transfers: d.Transfers,
		})
	}
	for _, b := range f.Budgets {
		l.Budgets = append(l.Budgets, &api.Budget{Name: b.Name, Sites: b.Sites, MaxCores: b.MaxCores, PerHour: b.PerHour})
	}
	if p := f.Login; p != nil {
		l.Login = &api.Provider{
			Issuer: p.Issuer, ClientId: p.ClientID, ClientSecret: p.Secret, UserClaim: p.UserClaim, GroupsClaim: p.GroupsClaim,
			AllowGroups: p.AllowGroups, Scopes: p.Scopes,
		}
	}
	return l
}

func newGridFile(l *api.Layout) *gridFile {
	s := l.Settings
	duration := func(seconds float64) units.Duration { return units.Duration(api.Duration(seconds)) }
	f := &gridFile{Version: gridFileVersion, Settings: settingsEntry{
		Lease: duration(s.LeaseS), Policy: s.Policy, HalfLife: duration(s.HalfLifeS), MaxWait: duration(s.MaxWaitS),
		MaxQueued: s.MaxQueued, MaxQueuedPerUser: s.MaxQueuedPerUser, MaxRunningPerUser: s.MaxRunningPerUser,
		KeepOutputs: duration(s.KeepOutputsS),
		OutputQuota: units.Size(s.OutputQuotaBytes), MaxOutput: units.Size(s.MaxOutputBytes), MaxLog: units.Size(s.MaxLogBytes), Copies: s.Copies,
	}}
	for _, r := range l.Regions {
		entry := regionEntry{Name: r.Name, Link: units.Rate(r.LinkBytesPerS), SiteLinks: map[string]units.Rate{}}
		for _, site := range l.Sites {
			if site.Region == r.Name {
				entry.Sites = append(entry.Sites, site.Name)
			}
			if site.Region == r.Name && site.LinkBytesPerS > 0 {
				entry.SiteLinks[site.Name] = units.Rate(site.LinkBytesPerS)
			}
		}
		f.Regions = append(f.Regions, entry)
	}
	for _, shared := range l.SharedLinks {
		f.Shared = append(f.Shared, sharedEntry{shared.Name, units.Rate(shared.LinkBytesPerS), shared.Regions})
	}
	for _, o := range l.Origins {
		f.Origins = append(f.Origins, originEntry{o.Name, units.Rate(o.EgressBytesPerS)})
	}
	for _, g := range l.Groups {
		f.Groups = append(f.Groups, groupEntry{g.Name, g.Weight, units.Size(g.QuotaBytes)})
	}
	for _, d := range l.Destinations {
		f.Destinations = append(f.Destinations, destinationEntry{d.Name, d.Url, d.Credentials, d.Ca, d.Users, d.Groups, d.Cert, d.Oauth, d.Durable, d.Stores, d.Region, d.Transfers})
	}
	for _, b := range l.Budgets {
		f.Budgets = append(f.Budgets, budgetEntry{b.Name, b.Sites, b.MaxCores, b.PerHour})
	}
	if p := l.Login; p != nil {
		f.Login = &providerEntry{p.Issuer, p.ClientId, p.ClientSecret, p.UserClaim, p.GroupsClaim, p.AllowGroups, p.Scopes}
	}
	return f
}
