package cachebench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/localgrid"
)

const (
	region     = "r0"
	originName = "origin"
	dataset    = "bench"
)

func cacheName(i int) string { return fmt.Sprint("cache-", i) }

// grid is a running tess grid, with the bench's archive as its one dataset.
type grid struct {
	*localgrid.Grid
	admin     *client.Client
	caches    *cacheclient.Client
	inputs    []*api.Input
	directory *api.Directory
}

// spec is the least grid that reads files: a matchmaker, an origin, stores for the log, and caches.
func (b *bench) spec(caches int, size int64) localgrid.Spec {
	spec := localgrid.Spec{
		Program: []string{b.Tess},
		Layout:  &api.Layout{Regions: []*api.Region{{Name: region}}, Sites: []*api.Site{{Name: "s0", Region: region}}},
		Nodes: []localgrid.Node{
			{Name: "matchmaker", Role: "matchmaker"},
			{Name: originName, Role: "origin", Args: []string{"--archive", b.archive()}},
			{Name: "store-0", Role: "store", Site: "a"},
			{Name: "store-1", Role: "store", Site: "b"},
		},
	}
	for i := range caches {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: cacheName(i), Role: "cache", Region: region, Args: []string{"--size", strconv.FormatInt(size, 10)}})
	}
	return spec
}

// withPilot adds what it takes to run jobs.
func withPilot(spec localgrid.Spec, slots int) localgrid.Spec {
	spec.Nodes = append(spec.Nodes,
		localgrid.Node{Name: "relay", Role: "relay", Region: region},
		localgrid.Node{Name: "pilot", Role: localgrid.Pilot, Region: region, Site: "s0", Args: []string{"--any-user", "--slots", strconv.Itoa(slots)}})
	return spec
}

// tess runs a command as the grid's administrator, and returns what it printed.
func (b *bench) tess(ctx context.Context, g *grid, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, b.Tess, append([]string{args[0], "--config", localgrid.ConfigPath(g.Dir)}, args[1:]...)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("tess %s: %w: %s", args[0], err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}

// withGrid runs use on a new grid whose archive has so many files.
func (b *bench) withGrid(ctx context.Context, name string, spec localgrid.Spec, files int, use func(*grid) error) (err error) {
	g := &grid{}
	if g.Grid, err = localgrid.Prepare(filepath.Join(b.dir, name), spec); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.Stop()) }()
	if err := g.StartAll(ctx); err != nil {
		return err
	}
	if g.admin, err = client.New(g.Config); err != nil {
		return err
	}
	defer g.admin.Close()
	paths := make([]string, files)
	for i := range paths {
		paths[i] = fileName(i)
	}
	if _, err := g.admin.AddDataset(ctx, dataset, paths...); err != nil {
		return err
	}
	for _, path := range paths {
		opened, err := g.admin.Datasets.Open(ctx, &api.OpenRequest{Dataset: dataset, Path: path, Region: region})
		if err != nil {
			return err
		}
		g.inputs, g.directory = append(g.inputs, opened.GetInput()), opened.GetDirectory()
	}
	g.caches = g.newClient()
	defer g.caches.Close()
	return use(g)
}

func (g *grid) newClient() *cacheclient.Client {
	return cacheclient.New(g.admin.Dialer(), region, func() *api.Directory { return g.directory })
}

func (g *grid) read(ctx context.Context, w io.Writer, file int, offset, length int64) error {
	return g.caches.Copy(ctx, w, g.inputs[file], offset, length)
}

// readAll reads every file once.
func (g *grid) readAll(ctx context.Context, readers int) error {
	return flow.Parallel(ctx, len(g.inputs), readers, func(_ context.Context, i int) error {
		return g.read(ctx, io.Discard, i, 0, g.inputs[i].GetFile().GetSize())
	})
}
