package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/secret"
	"example.org/tess/internal/syntax/units"
)

const (
	maxNameLength = 100
	// MaxRegions lets a set of regions be one machine word.
	MaxRegions = 64
	// MinLease keeps a lease well above a scheduler's hiccup.
	MinLease = 200 * time.Millisecond
)

// DefaultSettings returns what a grid uses for each setting that its layout leaves out.
func DefaultSettings() *api.Settings {
	return &api.Settings{
		LeaseS: 60, HalfLifeS: units.Day.Seconds(), MaxWaitS: 7 * units.Day.Seconds(),
		MaxQueued: 20_000_000, MaxQueuedPerUser: 10_000_000,
		MaxOutputBytes: int64(100 * units.GB), MaxLogBytes: int64(10 * units.MB),
	}
}

func checkName(name string) error {
	plain := func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }
	odd := strings.ContainsFunc(name, func(r rune) bool { return !plain(r) && !strings.ContainsRune("._-@+", r) })
	if odd || len(name) > maxNameLength || strings.IndexFunc(name, plain) != 0 {
		return fmt.Errorf("%q is not a name: use up to %d letters, digits and ._-@+, starting with a letter or digit", name, maxNameLength)
	}
	return nil
}

// checkGroup allows more than checkName, since login providers name groups as in CO:COU:eic:members:active, or with URNs.
func checkGroup(name string) error {
	const longest = 256
	if name == "" || len(name) > longest || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("%q is not a group's name: use up to %d bytes of printable text", name, longest)
	}
	return nil
}

// setLayout checks a layout against itself and the servers, and fills in its defaults.
func (s *State) setLayout(given *api.Layout) error {
	layout := &api.Layout{Settings: DefaultSettings()}
	proto.Merge(layout, given)
	d := s.Directory
	if login, old := layout.Login, d.Layout.GetLogin(); login.GetClientSecret() == secret.Hidden {
		if old.GetClientSecret() == "" || old.GetIssuer() != login.GetIssuer() || old.GetClientId() != login.GetClientId() {
			return fmt.Errorf("login: this grid has no secret for that issuer and client_id, so write the secret in place of %s", secret.Hidden)
		}
		login.ClientSecret = old.GetClientSecret()
	}
	d.Layout = layout
	if err := errors.Join(checkNames("region", layout.Regions, checkName), checkNames("site", layout.Sites, checkName),
		checkNames("origin", layout.Origins, checkName), checkNames("group", layout.Groups, checkGroup), checkNames("destination", layout.Destinations, checkName)); err != nil {
		return err
	}
	if len(layout.Regions) > MaxRegions {
		return fmt.Errorf("a grid has at most %d regions, not %d", MaxRegions, len(layout.Regions))
	}
	if d.Lease() < MinLease {
		return fmt.Errorf("the lease must be at least %s, not %s", MinLease, d.Lease())
	}
	if policy := layout.Settings.Policy; policy != "" && !slices.Contains(schedule.Policies(), policy) {
		return fmt.Errorf("there is no policy %q; choose one of %s", policy, strings.Join(schedule.Policies(), ", "))
	}
	if copies := layout.Settings.Copies; copies != 0 && (copies < placement.Least || copies > placement.Most) {
		return fmt.Errorf("the stores can keep %d to %d copies, not %d", placement.Least, placement.Most, copies)
	}
	for _, site := range layout.Sites {
		if d.Region(site.Region) == nil {
			return fmt.Errorf("site %s is in region %q, which is not listed", site.Name, site.Region)
		}
	}
	if err := checkSharedLinks(d); err != nil {
		return err
	}
	for _, group := range layout.Groups {
		if onlyQuota := group.Weight == 0 && group.QuotaBytes > 0; !onlyQuota && !(group.Weight > 0) {
			return fmt.Errorf("group %s needs a weight above 0", group.Name)
		}
	}
	for _, to := range layout.Destinations {
		if err := d.CheckDestination(to); err != nil {
			return err
		}
	}
	if keep := layout.Settings.KeepOutputsS; keep != 0 && !(keep >= 1 && keep <= api.LongestKeep.Seconds()) {
		return fmt.Errorf("keep_outputs must lie between 1s and %s", units.Duration(api.LongestKeep))
	}
	if after := layout.Settings.ArchiveAfterS; after != 0 && !(after >= 1 && after <= api.LongestKeep.Seconds()) {
		return fmt.Errorf("archive_after must lie between 1s and %s", units.Duration(api.LongestKeep))
	}
	for _, n := range d.Nodes {
		if n.Region != "" && d.Region(n.Region) == nil {
			return fmt.Errorf("region %s still has the %s %s; remove that first", n.Region, n.Role.Word(), n.Name)
		}
		if site := d.Site(n.Site); site != nil && n.Role == api.Role_ROLE_SITE_CACHE {
			n.Region = site.Region
		}
	}
	return errors.Join(checkBudgets(d), checkProvider(layout.Login))
}

func checkBudgets(d *api.Directory) error {
	shared := map[string]bool{}
	for _, b := range d.Layout.Budgets {
		if b.MaxCores == nil && b.PerHour == nil || !(b.GetPerHour() >= 0) || len(b.Sites) == 0 {
			return fmt.Errorf("budget %s needs sites, and max_cores or a per_hour of 0 or more", b.Name)
		}
		for _, site := range b.Sites {
			if d.Site(site) == nil {
				return fmt.Errorf("budget %s has the site %q, which no region lists", b.Name, site)
			}
			if shared[site] {
				return fmt.Errorf("site %s is listed twice in budgets", site)
			}
			shared[site] = true
		}
	}
	return checkNames("budget", d.Layout.Budgets, checkName)
}

func checkSharedLinks(d *api.Directory) error {
	for _, l := range d.Layout.SharedLinks {
		if !(l.LinkBytesPerS > 0) {
			return fmt.Errorf("shared link %s needs a link above 0", l.Name)
		}
		for _, region := range l.Regions {
			if d.Region(region) == nil {
				return fmt.Errorf("shared link %s has region %q, which is not listed", l.Name, region)
			} else if first := d.SharedLink(region); first != l {
				return fmt.Errorf("region %s is behind the shared links %s and %s, and can be behind only one", region, first.Name, l.Name)
			}
		}
	}
	return checkNames("shared link", d.Layout.SharedLinks, checkName)
}

type named interface {
	proto.Message
	GetName() string
}

func checkNames[T named](kind string, items []T, check func(string) error) error {
	seen := map[string]bool{}
	for _, item := range items {
		if err := check(item.GetName()); err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
		if seen[item.GetName()] {
			return fmt.Errorf("%s %s is listed twice", kind, item.GetName())
		}
		seen[item.GetName()] = true
	}
	return nil
}

// describeChanges lists what differs between two layouts, a line each.
func describeChanges(before, after *api.Layout) []string {
	return slices.Concat(
		listChanges("region", before.Regions, after.Regions), listChanges("site", before.Sites, after.Sites),
		listChanges("shared link", before.SharedLinks, after.SharedLinks),
		listChanges("origin", before.Origins, after.Origins), listChanges("group", before.Groups, after.Groups),
		listChanges("destination", before.Destinations, after.Destinations),
		listChanges("budget", before.Budgets, after.Budgets),
		fieldChanges("settings", before.Settings, after.Settings), fieldChanges("login", before.Login, after.Login))
}

func listChanges[T named](kind string, before, after []T) (lines []string) {
	gone := map[string]T{}
	for _, item := range before {
		gone[item.GetName()] = item
	}
	for _, item := range after {
		if old, ok := gone[item.GetName()]; ok {
			lines = append(lines, fieldChanges(kind+" "+item.GetName(), old, item)...)
		} else {
			lines = append(lines, fmt.Sprintf("add %s %s", kind, item.GetName()))
		}
		delete(gone, item.GetName())
	}
	for _, name := range slices.Sorted(maps.Keys(gone)) {
		lines = append(lines, fmt.Sprintf("remove %s %s", kind, name))
	}
	return lines
}

func fieldChanges(what string, before, after proto.Message) (lines []string) {
	fields := after.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if a, b := before.ProtoReflect().Get(f), after.ProtoReflect().Get(f); !a.Equal(b) && secret.Marked(f) {
			lines = append(lines, fmt.Sprintf("%s: change %s", what, f.Name()))
		} else if !a.Equal(b) {
			name, from := describeField(f, a)
			_, to := describeField(f, b)
			lines = append(lines, fmt.Sprintf("%s: change %s from %s to %s", what, name, from, to))
		}
	}
	return lines
}

// describeField spells a field and its value as grid.yaml does.
func describeField(f protoreflect.FieldDescriptor, v protoreflect.Value) (name, value string) {
	if f.IsList() {
		var words []string
		for i := range v.List().Len() {
			words = append(words, v.List().Get(i).String())
		}
		return string(f.Name()), "[" + strings.Join(words, ", ") + "]"
	}
	if name, ok := strings.CutSuffix(string(f.Name()), "_bytes_per_s"); ok {
		return name, units.Size(v.Float()).String() + "/s"
	} else if name, ok := strings.CutSuffix(name, "_bytes"); ok {
		return name, units.Size(v.Int()).String()
	} else if name, ok := strings.CutSuffix(name, "_s"); ok {
		return name, units.Duration(api.Duration(v.Float())).String()
	}
	return string(f.Name()), cmp.Or(v.String(), "nothing")
}
