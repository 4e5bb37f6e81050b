package users

import (
	"context"
	"fmt"
	"hash/adler32"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/platform/dial"
)

const filesPerUpload = 20_000

// A dataset enters the catalogue with its earliest file.
type dataset struct {
	label  scenario.Label
	addedS float64
	files  []*api.File
	late   sync.Once
}

// Register adds the datasets that are there at time 0 to the catalogue. Run adds the others.
func (u *Users) Register(ctx context.Context) error {
	s, read := u.scenario, u.scenario.FilesRead()
	listed, err := u.admin.Datasets.ListDatasets(ctx, new(api.ListDatasetsRequest))
	if err != nil {
		return err
	}
	there := map[string]bool{} // from before this machine was run again
	for _, d := range listed.GetDatasets() {
		there[d.GetName()] = true
	}
	entries := make([]*api.File, len(s.Files))
	if err := flow.Parallel(ctx, len(s.Files), parallel, func(_ context.Context, i int) error {
		f := &s.Files[i]
		if there[plainName(f.Dataset)] {
			return nil
		}
		entries[i] = &api.File{Path: f.Path(), Size: u.archive.StoredSize(f), Origins: s.Holders(f.Origin)}
		if len(entries[i].Origins) > 1 && read[f.Name] { // whoever mirrors an archive keeps its checksums
			entries[i].Adler32 = new(adler32.Checksum(u.archive.Stored(f)))
		}
		return nil
	}); err != nil {
		return err
	}
	var order []*dataset
	for i, f := range s.Files {
		d := u.datasets[f.Dataset]
		if d == nil {
			d = &dataset{label: f.Dataset, addedS: f.AddedS}
			u.datasets[f.Dataset], order = d, append(order, d)
		}
		d.files, d.addedS = append(d.files, entries[i]), min(d.addedS, f.AddedS)
	}
	return each(ctx, slices.DeleteFunc(order, func(d *dataset) bool { return d.addedS > 0 || there[plainName(d.label)] }), u.add)
}

func (u *Users) add(ctx context.Context, d *dataset) error {
	slices.SortFunc(d.files, func(a, b *api.File) int { return strings.Compare(a.Path, b.Path) })
	req := &api.AddDatasetRequest{Name: plainName(d.label), Key: plainName(d.label)}
	for req.Files = range slices.Chunk(d.files, filesPerUpload) {
		req.More = int(req.Offset)+len(req.Files) < len(d.files)
		if _, err := u.admin.WithPatience(5*time.Minute).Datasets.AddDataset(ctx, req); err != nil {
			return fmt.Errorf("add the dataset %s: %w", d.label, err)
		}
		req.Offset += uint64(len(req.Files))
	}
	return nil
}

// await returns once a dataset is in the catalogue, which it adds if it is late. If that is refused, so are the tasks that read it.
func (u *Users) await(ctx context.Context, d *dataset, zero time.Time) {
	if d.addedS == 0 || flow.Sleep(ctx, time.Until(zero.Add(scenario.Seconds(d.addedS)))) != nil {
		return
	}
	d.late.Do(func() {
		for failures := 1; ; failures++ {
			if err := u.add(ctx, d); err == nil || dial.Final(err) || dial.Pause(ctx, failures, time.Second) != nil {
				return
			}
		}
	})
}
