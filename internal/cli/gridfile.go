package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/textfile"
	"example.org/tess/internal/syntax/units"
)

// gridFile is grid.yaml. The manual's page of settings is generated from the comments at the ends of these lines.
type gridFile struct {
	Version      int                `yaml:"version,omitempty"`      // the version of this format, which is 1
	Regions      []regionEntry      `yaml:"regions"`                // a list of at most 64 regions
	Shared       []sharedEntry      `yaml:"shared_links,omitempty"` // a list of links that several regions share
	Origins      []originEntry      `yaml:"origins,omitempty"`      // a list of the origins that have a cap
	Groups       []groupEntry       `yaml:"groups,omitempty"`       // a list of the groups that have a weight or a quota
	Destinations []destinationEntry `yaml:"destinations,omitempty"` // a list of the places to which users may deliver outputs
	Budgets      []budgetEntry      `yaml:"budgets,omitempty"`      // a list of limits that the factories of several sites share
	Settings     settingsEntry      `yaml:"settings"`               // the grid's timers and limits
	Login        *providerEntry     `yaml:"login,omitempty"`        // the identity provider for `tess login`
}

const gridFileVersion = 1

type regionEntry struct {
	Name      string                `yaml:"name"`                      // the region's name
	Link      units.Rate            `yaml:"link,omitempty"`            // the most that fetches may take of its link each way; without it, the rate is only measured
	Sites     []string              `yaml:"sites,flow"`                // the names of its sites
	SiteLinks map[string]units.Rate `yaml:"site_links,flow,omitempty"` // what a site's pilots can read together, as in `{mit: 40Gb/s}`; it steers jobs, and slows no read
}

type sharedEntry struct {
	Name    string     `yaml:"name"`         // the link's name
	Link    units.Rate `yaml:"link"`         // the most that fetches may take of it each way
	Regions []string   `yaml:"regions,flow"` // the regions behind it; a region is behind at most one
}

type originEntry struct {
	Name   string     `yaml:"name"`   // the origin's name
	Egress units.Rate `yaml:"egress"` // the most that it may send to all regions together
}

type groupEntry struct {
	Name   string     `yaml:"name"`             // the group's name
	Weight float64    `yaml:"weight,omitempty"` // its fair share, which is divided among its users that have work; any other user weighs 1
	Quota  units.Size `yaml:"quota,omitempty"`  // the most that the users whose first group it is may store as outputs, uploaded datasets and software
}

type destinationEntry struct {
	Name        string   `yaml:"name"`                  // the name that users give to `--deliver`
	URL         string   `yaml:"url"`                   // a folder on the stores' machines, or an http, https, s3+http or s3+https URL
	Credentials string   `yaml:"credentials,omitempty"` // a file on the stores' machines with a token or with S3 keys
	CA          string   `yaml:"ca,omitempty"`          // a file there with the authorities to trust
	Users       string   `yaml:"users,omitempty"`       // the folder that has a folder for each user (default `user`)
	Groups      string   `yaml:"groups,omitempty"`      // the folder that has a folder for each group (default `group`)
	Cert        string   `yaml:"cert,omitempty"`        // a file on the stores' machines with an X.509 proxy
	OAuth       string   `yaml:"oauth,omitempty"`       // a file there with an OAuth client, which fetches tokens
	Durable     bool     `yaml:"durable,omitempty"`     // whether it may hold the only copy of an output
	Stores      []string `yaml:"stores,flow,omitempty"` // the stores that can reach it (default all)
	Region      string   `yaml:"region,omitempty"`      // where it is (default the centre)
	Transfers   uint32   `yaml:"transfers,omitempty"`   // how many large outputs, or batches of small ones, each store sends to it at once (default 8)
}

type budgetEntry struct {
	Name     string   `yaml:"name"`                // the budget's name
	Sites    []string `yaml:"sites,flow"`          // the sites that share it; a site is in at most one budget
	MaxCores *uint32  `yaml:"max_cores,omitempty"` // the most cores that their pilots may have together
	PerHour  *float64 `yaml:"per_hour,omitempty"`  // the most that their pilots may cost an hour, at each factory's `budget.pilot_hour`
}

type settingsEntry struct {
	Lease             units.Duration `yaml:"lease,omitempty"`                // how long a pilot may be silent before its jobs go to others; the grid's other timers follow from it (default 60s)
	Policy            string         `yaml:"policy,omitempty"`               // `planned`, the default; `warm-first` and `blind` exist for comparison
	HalfLife          units.Duration `yaml:"half_life,omitempty"`            // the half-life of the usage that fair share counts (default 1d)
	MaxWait           units.Duration `yaml:"max_wait,omitempty"`             // a job fails once it has waited or been held for this long (default 7d)
	MaxQueued         uint64         `yaml:"max_queued,omitempty"`           // past this many queued jobs, submissions are told when to try again (default 20 million)
	MaxQueuedPerUser  uint64         `yaml:"max_queued_per_user,omitempty"`  // the same for one user (default 10 million)
	MaxRunningPerUser uint32         `yaml:"max_running_per_user,omitempty"` // the most jobs that one user may run at once (default no limit)
	OutputQuota       units.Size     `yaml:"output_quota,omitempty"`         // once a user stores this much, their jobs are held before they run (default no limit)
	MaxOutput         units.Size     `yaml:"max_output,omitempty"`           // the most output that one job may have (default 100GB)
	MaxLog            units.Size     `yaml:"max_log,omitempty"`              // how much is kept of a job's stdout, and of its stderr (default 10MB)
	Copies            uint32         `yaml:"copies,omitempty"`               // how many copies the stores keep of each output and upload, from 2 to 5 (default 3, or 2 while the stores are on fewer than three machines)
	KeepOutputs       gridKeepTime   `yaml:"keep_outputs,omitempty"`         // how long new tasks that give no `--keep` are kept after they end (default for ever)
	ArchiveAfter      units.Duration `yaml:"archive_after,omitempty"`        // how long after a task's end the records of its jobs move from the matchmakers to the stores (default 4d)
}

type providerEntry struct {
	Issuer      string   `yaml:"issuer"`                  // the provider's URL
	ClientID    string   `yaml:"client_id"`               // a client that may use the device flow
	Secret      string   `yaml:"client_secret,omitempty"` // for a provider that gives public clients no groups; it is printed as (hidden), which keeps it if applied
	UserClaim   string   `yaml:"user_claim,omitempty"`    // the claim that names the user (default `sub`)
	GroupsClaim string   `yaml:"groups_claim,omitempty"`  // the claim that lists the user's groups (default `groups`)
	AllowGroups []string `yaml:"allow_groups,flow"`       // the groups that may log in, or `["*"]` for anyone whom the provider knows
	Scopes      []string `yaml:"scopes,flow,omitempty"`   // the scopes to ask for besides `openid`
}

func readGridFile(path string) (*gridFile, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var file gridFile
	if err := cmp.Or(textfile.DecodeYAML(text, &file), checkLimitsFilled(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.Version > gridFileVersion {
		return nil, fmt.Errorf("%s has format %d, and this tess reads format %d", path, file.Version, gridFileVersion)
	}
	if len(file.Regions) == 0 {
		return nil, fmt.Errorf("%s lists no region; it must describe the whole grid, as `tess admin layout` prints it", path)
	}
	return &file, file.check()
}

// checkLimitsFilled refuses a blank setting, quota or budget. It would return to its default, which lifts a limit or deletes copies.
func checkLimitsFilled(text []byte) error {
	var file struct {
		Settings        map[string]yaml.Node
		Groups, Budgets []map[string]yaml.Node
	}
	err := yaml.Unmarshal(text, &file)
	for _, entry := range append(slices.Concat(file.Groups, file.Budgets), file.Settings) {
		err = cmp.Or(err, checkFilled(entry))
	}
	return err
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
		KeepOutputsS: float64(s.KeepOutputs.Seconds), ArchiveAfterS: s.ArchiveAfter.Std().Seconds(),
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
		KeepOutputs: gridKeepTime{keepTime(s.KeepOutputsS)}, ArchiveAfter: duration(s.ArchiveAfterS),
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
