// Package checkpoint keeps running jobs' progress on the caches of their region.
//
// A checkpoint is a parcel, filed by task, job, attempt and serial on the two
// caches that the job hashes to. It never touches the log and is not synced to
// disk: losing one only costs work. Whoever loads one verifies all of it.
package checkpoint

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/pulse"
)

const (
	copies = 2
	// A save goes to no cache past this many in the job's order, and a load looks at no more.
	reach = 4

	routePrefix = "/v1/checkpoints/"
)

// ErrNone says that no whole checkpoint could be had, so the job starts from the beginning.
var ErrNone = errors.New("no checkpoint")

// Version names one of a job's checkpoints.
type Version struct {
	Attempt uint32      `json:"attempt"`
	Serial  uint64      `json:"serial"`
	Hash    parcel.Hash `json:"hash"`
}

func jobPath(id *api.AttemptID) string {
	return fmt.Sprintf("%s%d/%d", routePrefix, id.GetTask(), id.GetJob())
}

func (v Version) path(id *api.AttemptID) string {
	return fmt.Sprintf("%s/%d/%d/%s", jobPath(id), v.Attempt, v.Serial, v.Hash)
}

// Client is safe for concurrent use. Share one, since it remembers which caches are down.
type Client struct {
	pulse     *pulse.Client
	region    string
	directory func() *api.Directory
}

// NewClient returns a client for a pilot in region. client must trust caches and have no timeout.
func NewClient(client *http.Client, region string, directory func() *api.Directory) *Client {
	return &Client{pulse.NewClient(client), region, directory}
}

func (c *Client) patience() time.Duration { return pulse.Patience(c.directory().Lease()) }

func keepers(id *api.AttemptID, caches []*api.Node) []*api.Node {
	caches = content.Rendezvous(content.Key(jobPath(id)), caches,
		func(n *api.Node) (string, int64) { return n.GetName(), n.GetCapacityBytes() })
	return caches[:min(len(caches), reach)]
}

// targets are the caches to save to, best first.
func (c *Client) targets(id *api.AttemptID) []*api.Node {
	caches := keepers(id, c.directory().Servers(api.Role_ROLE_CACHE, c.region))
	if staying := slices.DeleteFunc(slices.Clone(caches), (*api.Node).GetDraining); len(staying) > 0 {
		caches = staying
	}
	return c.pulse.Prefer(caches, c.patience())
}

// Warm connects to the job's caches, so that a first save under a short notice needs no handshake.
func (c *Client) Warm(ctx context.Context, id *api.AttemptID) {
	caches := c.targets(id)
	for _, n := range caches[:min(len(caches), copies)] {
		c.pulse.Probe(ctx, n.GetAddress(), c.patience())
	}
}

// Save sends the parcel to two caches at once. Serials must rise within an attempt.
//
// It succeeds if either took it. It waits for the second only about as long
// again as the first took; after that the second goes on in the background,
// where it fails harmlessly if the files change.
func (c *Client) Save(ctx context.Context, capability string, id *api.AttemptID, serial uint64, p *parcel.Parcel) error {
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	caches, patience, began := c.targets(id), c.patience(), time.Now()
	spare := make(chan *api.Node, len(caches))
	for _, n := range caches {
		spare <- n
	}
	close(spare)
	results := make(chan error, copies)
	for range copies {
		go func() {
			failures := []error{errors.New("no cache took it")}
			for n := range spare {
				err := c.send(sending, n.GetAddress(), capability, id, serial, p, patience)
				if err == nil {
					results <- nil
					return
				}
				failures = append(failures, fmt.Errorf("%s: %w", n.GetName(), err))
			}
			results <- errors.Join(failures...)
		}()
	}
	first := <-results
	if first == nil {
		select {
		case <-results: //nolint:errcheck // one copy is a success
		case <-time.After(max(time.Since(began), 10*time.Millisecond)):
		}
		return nil
	}
	if second := <-results; second != nil {
		return fmt.Errorf("save checkpoint: %w", errors.Join(first, second))
	}
	return nil
}

// Discard frees the checkpoints of a job that has committed, as far as the caches answer.
func (c *Client) Discard(ctx context.Context, capability string, id *api.AttemptID) {
	for _, n := range c.targets(id) {
		_, _ = c.pulse.Fetch(ctx, pulse.Request{Method: http.MethodDelete, Address: n.GetAddress(), Path: jobPath(id), Token: capability}, c.patience())
	}
}

// Loaded is the checkpoint that Load unpacked.
type Loaded struct {
	Version
	*parcel.Manifest
}

// Load unpacks the newest whole checkpoint of the attempts in resume into dir,
// which it empties first. With ErrNone it leaves dir empty.
func (c *Client) Load(ctx context.Context, capability string, id *api.AttemptID, resume []*api.Resume, dir string) (*Loaded, error) {
	// An attempt that has not heard of its successor goes on saving, and may replace what was just listed.
	const rounds, mostReplaced = 3, 20
	var failures []error
	for round, replaced := 0, 0; round < rounds; round++ {
		began := time.Now()
		offers, unheard := c.find(ctx, capability, id, resume, c.patience()<<round)
		// An older save, or none, is a last resort. A lone cache that is unheard has a better
		// one than its partner only if that was late for the last saves, so it gets less time.
		last := round == rounds-1
		if failures = unheard; !last && (len(unheard) > round || len(unheard) > 0 && len(offers) == 0) {
			// A cache that is restarting refuses at once, and must get its time too; more if all progress is at stake.
			wait := c.patience() << round
			if len(offers) == 0 {
				wait *= 2
			}
			select {
			case <-time.After(wait - time.Since(began)):
			case <-ctx.Done():
			}
			continue
		}
		var missed *offer // one that another round may bring
		for _, o := range offers {
			if missed != nil && missed.Version != o.Version && !last {
				break
			}
			// Later rounds wait longer, in case the checkpoint is behind a slow link.
			m, err := c.unpack(ctx, capability, id, o, dir, c.patience()<<(2*round))
			if err == nil {
				return &Loaded{o.Version, m}, nil
			}
			if errors.Is(err, parcel.ErrLocal) {
				return nil, err
			}
			if failures = append(failures, err); !errors.Is(err, parcel.ErrCorrupt) {
				missed = &o
			}
		}
		if missed == nil {
			break
		}
		if pulse.Status(errors.Join(failures[len(unheard):]...)) == http.StatusNotFound && replaced < mostReplaced {
			round, replaced = round-1, replaced+1
		}
	}
	if err := errors.Join(ctx.Err(), empty(dir)); err != nil {
		return nil, err
	}
	if len(failures) > 0 {
		slog.Warn("no checkpoint could be had", "attempt", id, "error", errors.Join(failures...))
	}
	return nil, ErrNone
}

type offer struct {
	Version
	address string
	rank    int // of its attempt in resume
}

// find asks the caches what they have, and returns it best first. A save counts as stored once one
// cache has it, so all that may hold the newest attempt's are waited for. unheard says why some gave no answer.
func (c *Client) find(ctx context.Context, capability string, id *api.AttemptID, resume []*api.Resume, patience time.Duration) (offers []offer, unheard []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting := map[string]int{} // by cache, the rank of the newest attempt that may have saved there
	for rank, r := range slices.Backward(resume) {
		for _, n := range keepers(id, r.GetCaches()) {
			waiting[n.GetAddress()] = rank
		}
	}
	type answer struct {
		address  string
		versions []Version
		err      error
	}
	answers := make(chan answer, len(waiting))
	for address := range waiting {
		go func() {
			a := answer{address: address}
			text, err := c.pulse.Fetch(ctx, pulse.Request{Method: http.MethodGet, Address: address, Path: jobPath(id), Token: capability}, patience)
			if a.err = err; err == nil {
				a.err = json.Unmarshal(text, &a.versions)
			}
			answers <- a
		}()
	}
	best := len(resume)
	matters := func(rank int) bool { return rank <= best }
	var failed []answer
	for ranks := maps.Clone(waiting); slices.ContainsFunc(slices.Collect(maps.Values(ranks)), matters); {
		a := <-answers
		if delete(ranks, a.address); a.err != nil {
			failed = append(failed, a)
		}
		for _, v := range a.versions {
			if rank := slices.IndexFunc(resume, func(r *api.Resume) bool { return r.GetAttempt() == v.Attempt }); rank >= 0 {
				offers, best = append(offers, offer{v, a.address, rank}), min(best, rank)
			}
		}
	}
	for _, a := range failed {
		if matters(waiting[a.address]) {
			unheard = append(unheard, fmt.Errorf("%s: %w", a.address, a.err))
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.Serial, a.Serial)) })
	return offers, unheard
}

func (c *Client) unpack(ctx context.Context, capability string, id *api.AttemptID, o offer, dir string, patience time.Duration) (*parcel.Manifest, error) {
	if err := empty(dir); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", parcel.ErrLocal, err)
	}
	defer root.Close()
	stream := &parcel.Stream{Open: func(offset int64) (io.ReadCloser, error) {
		return c.pulse.Call(ctx, pulse.Request{Method: http.MethodGet, Address: o.address, Path: o.path(id), Token: capability, From: offset}, patience)
	}}
	defer stream.Close()
	m, err := parcel.ReadManifest(stream, o.Hash)
	if err == nil {
		err = m.Unpack(root, m.Files, stream.From)
	}
	if err != nil {
		return nil, fmt.Errorf("save %d of attempt %d on %s: %w", o.Serial, o.Attempt, o.address, err)
	}
	return m, nil
}

func empty(dir string) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o777)); err != nil {
		return fmt.Errorf("%w: %w", parcel.ErrLocal, err)
	}
	return nil
}
