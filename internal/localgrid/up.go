package localgrid

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/execfile"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/units"
)

const (
	shapeFile    = "up.json"
	shapeVersion = 1
	// memoryPerSlot is promised even beyond the machine's memory, so that --slots alone decides how many small jobs run.
	memoryPerSlot = 4 * units.GiB
	// FactoryPilots is the most pilots that a local grid's factory starts.
	FactoryPilots = 4
)

// A Shape is the grid that `tess up` makes. Its folder remembers it.
type Shape struct {
	Version   int            `json:"version"`
	Archive   string         `json:"archive"` // by default archive/ in the grid's folder
	Regions   int            `json:"regions"`
	Caches    int            `json:"caches"` // per region
	CacheSize units.Size     `json:"cache_size"`
	Stores    int            `json:"stores"` // per region, beside the central ones
	Pilots    int            `json:"pilots"` // per region
	Slots     int            `json:"slots"`  // per pilot
	Mounts    []string       `json:"mounts"`
	Lease     units.Duration `json:"lease"`
	Factory   bool           `json:"factory"`
	// Destinations are each NAME=FOLDER.
	Destinations []string `json:"destinations,omitempty"`
	// AnyUser runs every user's jobs even if they cannot be isolated.
	AnyUser bool `json:"any_user"`
	// Unguarded runs jobs even if they cannot be traced or fenced in.
	Unguarded bool `json:"-"`
	// OnlyUser, if set, is the one user whose jobs run. It is not remembered, since it depends on the machine.
	OnlyUser string `json:"-"`
}

// DefaultShape is a small grid.
func DefaultShape() Shape {
	return Shape{Regions: 2, Caches: 2, CacheSize: 2 * units.GiB, Pilots: 2, Slots: 2, Lease: units.Duration(time.Minute)}
}

// LoadShape returns the shape with which the grid in dir last ran, or the default.
func LoadShape(dir string) (Shape, error) {
	shape := DefaultShape()
	path := filepath.Join(dir, shapeFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return shape, nil
	} else if err != nil {
		return shape, err
	}
	if err := json.Unmarshal(text, &shape); err != nil {
		return shape, fmt.Errorf("%s: %w", path, err)
	}
	if shape.Version != shapeVersion {
		return shape, fmt.Errorf("%s has format %d, and this tess reads format %d", path, shape.Version, shapeVersion)
	}
	return shape, nil
}

// Spec lays the shape out: three matchmakers, one origin, three stores, and in region rN the site rN-s0 and two relays.
// Each store is at a site of its own.
func (s Shape) Spec(dir string) Spec {
	spec := Spec{Layout: &api.Layout{Settings: &api.Settings{LeaseS: s.Lease.Std().Seconds()}, Destinations: s.destinations()}}
	add := func(count int, format string, n Node) {
		for i := range count {
			n.Name = fmt.Sprintf(format, i)
			if n.Role == "store" {
				n.Site += strconv.Itoa(i)
			}
			spec.Nodes = append(spec.Nodes, n)
		}
	}
	add(3, "matchmaker-%d", Node{Role: "matchmaker"})
	add(1, "origin-%d", Node{Role: "origin", Args: []string{"--archive", s.Archive}})
	add(3, "store-%d", Node{Role: "store", Site: "central-"})

	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // cannot fail with a good pointer
	memory := max(units.Size(machine.Totalram)*units.Size(machine.Unit), units.Size(s.Slots)*memoryPerSlot)
	var shared []string
	if s.Unguarded {
		shared = append(shared, "--allow-unguarded")
	}
	if !dirlock.Local(dir) { // its pilots are all on this machine, and all hide that folder
		shared = append(shared, "--never-mounted")
	}
	for _, path := range s.Mounts {
		shared = append(shared, "--mount", path)
	}
	if s.AnyUser {
		shared = append(shared, "--any-user")
	} else {
		shared = append(shared, "--fallback-user", api.FirstAdmin)
	}
	pilotArgs := append([]string{"--slots", strconv.Itoa(s.Slots), "--memory", memory.String()}, shared...)
	factory := map[string]any{"backend": "local", "max_pilots": FactoryPilots, "cycle": "1s", "pilot": map[string]any{
		"cores": s.Slots, "memory": memory.String(), "idle": "10s", "notice": "5s", "args": append(shared, "--dir", filepath.Join(dir, "scratch"), "--hide", dir),
	}}
	for i := range s.Regions {
		region := fmt.Sprintf("r%d", i)
		site := region + "-s0"
		spec.Layout.Regions = append(spec.Layout.Regions, &api.Region{Name: region})
		spec.Layout.Sites = append(spec.Layout.Sites, &api.Site{Name: site, Region: region})
		add(2, region+"-relay-%d", Node{Role: "relay", Region: region})
		add(s.Caches, region+"-cache-%d", Node{Role: "cache", Region: region, Args: []string{"--size", s.CacheSize.String()}})
		add(s.Stores, region+"-store-%d", Node{Role: "store", Region: region, Site: region + "-s"})
		add(s.Pilots, region+"-pilot-%d", Node{Role: Pilot, Region: region, Site: site, Args: pilotArgs, OnlyUser: s.OnlyUser})
		if s.Factory {
			add(1, region+"-factory-%d", Node{Role: Factory, Region: region, Site: site, Settings: factory, OnlyUser: s.OnlyUser})
		}
	}
	return spec
}

// Up starts a grid of the shape in dir, running a copy of the tess binary at program, and returns once it is ready.
// A grid that ran there before keeps its queue and outputs, and takes on the new shape.
func Up(ctx context.Context, dir string, shape Shape, program string, detach bool) (*Grid, error) {
	dir, err := localpath.Abs(dir)
	if err != nil {
		return nil, err
	}
	lock, err := dirlock.Dir(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	earlier, _ := ReadProcesses(dir) // Prepare reports a damaged list
	if len(findRunning(earlier)) > 0 {
		return nil, fmt.Errorf("the grid in %s is running; stop it with `tess down --dir %[1]s`", dir)
	}
	before, err := LoadShape(dir)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(shape.resolve(dir), shape.resolveDestinations()); err != nil {
		return nil, err
	}
	spec := shape.Spec(dir)
	spec.leaveOutRemoved(dir)
	if err := keepsStores(dir, before, spec); err != nil {
		return nil, err
	}
	spec.Program, spec.Detach = []string{ProgramPath(dir)}, detach
	if err := Install(program, spec.Program[0]); err != nil {
		return nil, err
	}
	if err := drainLeavers(ctx, dir, before, spec); err != nil {
		return nil, err
	}
	g, err := Prepare(dir, spec)
	if err == nil {
		err = g.renewAdmin()
	}
	if err != nil {
		return nil, err
	}
	err = g.startAll(ctx, func(ctx context.Context, admin *client.Client) error {
		if len(earlier) > 0 {
			if err := g.reshape(ctx, admin, before, shape); err != nil {
				return err
			}
		}
		return shape.save(dir)
	})
	if err != nil {
		return nil, errors.Join(err, g.Stop())
	}
	return g, nil
}

// keepsStores refuses a new shape that lacks a store of the grid, which may have the only copies of some outputs.
func keepsStores(dir string, before Shape, after Spec) error {
	old := before.Spec(dir)
	old.leaveOutRemoved(dir)
	for _, n := range old.Nodes {
		if n.Role == "store" && !n.Later && !slices.ContainsFunc(after.Nodes, func(kept Node) bool { return kept.Name == n.Name }) {
			return fmt.Errorf("that would leave out %s, which may hold outputs: start the grid as it was, and retire it with `tess admin node drain %[1]s` and `tess admin node remove %[1]s`", n.Name)
		}
	}
	return nil
}

// resolve makes the shape's paths absolute and checks that they exist.
func (s *Shape) resolve(dir string) (err error) {
	own := filepath.Join(dir, "archive")
	if s.Archive, err = localpath.Abs(cmp.Or(s.Archive, own)); err != nil {
		return err
	}
	if s.Archive == own {
		return errors.Join(os.MkdirAll(own, 0o755), s.resolveMounts())
	}
	if info, err := os.Stat(s.Archive); err != nil || !info.IsDir() {
		return fmt.Errorf("the archive %s is not a folder", s.Archive)
	}
	return s.resolveMounts()
}

func (s *Shape) resolveMounts() (err error) {
	s.Mounts = slices.Clone(s.Mounts)
	for i := range s.Mounts {
		if s.Mounts[i], err = localpath.Abs(s.Mounts[i]); err != nil {
			return err
		}
		if _, err := os.Stat(s.Mounts[i]); err != nil {
			return fmt.Errorf("cannot show it to jobs: %w", err)
		}
	}
	return nil
}

func (s Shape) save(dir string) error {
	s.Version = shapeVersion
	text, err := json.MarshalIndent(s, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, shapeFile), append(text, '\n'), 0o600)
}

// reshape tells a grid that has run before about its new shape, keeping whatever else an admin has applied.
func (g *Grid) reshape(ctx context.Context, admin *client.Client, before, after Shape) error {
	d, err := admin.Admin.GetDirectory(ctx, new(api.GetDirectoryRequest))
	if err != nil {
		return err
	}
	for _, n := range before.Spec(g.Dir).Nodes {
		if g.Process(n.Name).Name == "" && d.Node(n.Name) != nil {
			req := &api.SetNodeStateRequest{Name: n.Name, State: api.SetNodeStateRequest_STATE_REMOVED}
			if _, err := admin.Admin.SetNodeState(ctx, req); err != nil {
				return err
			}
			if err := errors.Join(os.Remove(n.tokenPath(g.Dir)), os.RemoveAll(n.process(g.Dir, nil).Dir)); err != nil {
				return err
			}
		}
	}
	for i, region := range g.spec.Layout.Regions {
		if d.Region(region.Name) == nil {
			d.Layout.Regions, d.Layout.Sites = append(d.Layout.Regions, region), append(d.Layout.Sites, g.spec.Layout.Sites[i])
		}
	}
	after.amendDestinations(d.Layout, before)
	if before.Lease != after.Lease {
		d.Layout.Settings.LeaseS = after.Lease.Std().Seconds()
	}
	if _, err := admin.Admin.Apply(ctx, &api.ApplyRequest{Layout: d.Layout}); err != nil {
		return err
	}
	if err := g.dropRefusedTokens(d); err != nil {
		return err
	}
	return g.issueTokens(func(req *api.IssueTokenRequest) (*api.IssueTokenResponse, error) {
		return admin.Admin.IssueToken(ctx, req)
	})
}

// ProgramPath is where [Up] installs the binary of the grid in dir.
func ProgramPath(dir string) string { return filepath.Join(dir, "bin", "tess") }

// Install copies a binary in one step, so that it may replace one that is running. It does nothing if both names are of one file.
// A grid runs a copy, so that processes.json stays good after `go run` has removed its own.
func Install(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if there, _ := os.Lstat(to); err != nil || os.SameFile(info, there) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	target, err := os.CreateTemp(filepath.Dir(to), "."+filepath.Base(to))
	if err != nil {
		return err
	}
	defer os.Remove(target.Name()) //nolint:errcheck // nothing is left to remove after the rename
	_, err = io.Copy(target, source)
	if err := errors.Join(err, target.Chmod(0o755), target.Sync(), execfile.Close(target, true)); err != nil {
		return err
	}
	return durable.Rename(target.Name(), to)
}
