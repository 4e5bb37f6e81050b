package matchmaker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/durable"
)

// Restore makes dir, which must be empty, the first matchmaker of the grid in a backup, as far on as the stores know it.
func Restore(ctx context.Context, dir, name, address string, backup io.Reader, from logtail.Options) (_ *registry.State, _ *logtail.Recovered, err error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, nil, fmt.Errorf("a matchmaker's address must be HOST:PORT: %w", err)
	}
	lock, err := dirlock.Dir(dir)
	if err != nil {
		return nil, nil, err
	}
	defer lock.Close()
	scratch := scratch(filepath.Join(dir, scratchName))
	if entries, err := os.ReadDir(dir); err != nil {
		return nil, nil, err
	} else if slices.ContainsFunc(entries, func(e os.DirEntry) bool { return !dirlock.Own(e) && e.Name() != scratchName }) {
		return nil, nil, fmt.Errorf("%s is not empty; a restore needs a new folder", dir)
	}
	defer func() {
		if err != nil { // the folder was empty, and is left so for the next try
			entries, _ := os.ReadDir(dir)
			for _, e := range slices.DeleteFunc(entries, dirlock.Own) {
				err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
			}
		}
	}()
	if err := errors.Join(os.RemoveAll(string(scratch)), os.Mkdir(string(scratch), 0o700)); err != nil {
		return nil, nil, err
	}
	saved, err := scratch.replay(backup, func(func([]*replica.Entry, error) bool) {}, 0)
	if err != nil {
		return nil, nil, err
	}
	found, err := logtail.Recover(ctx, saved, from, scratch.replay)
	if err != nil {
		return nil, nil, err
	}
	founded, err := auth.Founded(found.Registry.GetCaCertificate())
	if err != nil {
		return nil, nil, fmt.Errorf("the backup describes no grid: %w", err)
	}
	m := newMachines()
	skipper := queue.Skipper{Queue: m.queue, Founded: founded, Proven: found.Proven, QuietMs: found.QuietMs, NewKey: rand.Uint64}
	first := []replica.Command{{Tag: queue.Tag}, {Tag: registry.Tag}, found.Successor.Founding(), upgradeCommand()}
	if !found.Exact {
		if now := time.Now(); !now.After(founded) { // where no log shows how far the grid went, only the clock can bound that
			return nil, nil, fmt.Errorf("this machine's clock says %s, which is before the grid was made; a restore that may lack a store's log needs a right clock", now.Format(time.DateTime))
		}
		skipper.Unsure = new(lostHistory(found))
	}
	if !found.Whole {
		if first[0].Data, err = queue.EncodeRestored(founded, *skipper.Unsure, rand.Uint64); err != nil {
			return nil, nil, err
		}
	}
	if found.Successor.GetForebear() != nil {
		first = append(first, replica.Command{Tag: queue.Tag, Data: queue.EncodeMended()})
	}
	state, err := os.Open(found.File)
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	made := filepath.Join(string(scratch), "made")
	cfg := m.config(made, name, address)
	restorer := registry.Restorer{Machine: m.registry, Dir: made, Name: name, Address: address, StoresEpoch: found.DirectoryEpoch}
	if found.Forgotten != nil {
		restorer.Forgotten, restorer.Issued = found.Forgotten.Registry.GetDirectory(), found.Forgotten.Issued
		restorer.NodeTokens = found.Forgotten.Registry.GetNodeTokens()
	}
	cfg.Machines[registry.Tag] = restorer
	cfg.Machines[queue.Tag] = skipper
	if _, err = replica.Restore(cfg, state, first...); err != nil {
		return nil, nil, err
	}
	entries, err := os.ReadDir(made)
	for _, e := range slices.Backward(entries) { // the identity last, since no matchmaker starts without it
		err = cmp.Or(err, durable.Rename(filepath.Join(made, e.Name()), filepath.Join(dir, e.Name())))
	}
	if err != nil {
		return nil, nil, err
	}
	return m.registry.State(), found, os.RemoveAll(string(scratch))
}

// lostHistory says what is known of the history that may have followed a state.
func lostHistory(found *logtail.Recovered) (lost queue.Spent) {
	if f := found.Forgotten; f != nil {
		if lost.Versions = f.Spent.Versions; f.Exact {
			lost = f.Spent
			lost.Whole = true
		}
	}
	latest := cmp.Or(found.Forgotten, found)
	lost.Paced, lost.Ruled = latest.Registry.AllReported(queue.Paced), latest.Registry.AllReported(queue.Ruled)
	lost.Wishes = latest.Spent.Since(found.Spent.Wishes)
	return lost
}

// A scratch is the folder in which a restore builds states.
type scratch string

// scratchName is all that a restore leaves if it is killed, and the next one removes.
const scratchName = ".tess-restoring"

func (s scratch) replay(state io.Reader, entries iter.Seq2[[]*replica.Entry, error], before uint64) (*logtail.State, error) {
	out, err := os.CreateTemp(string(s), "state")
	if err != nil {
		return nil, err
	}
	m := newMachines()
	cfg := m.config(string(s), "", "")
	cfg.Before = before
	var spent queue.Spent
	var issued *api.ListTokensResponse
	at, err := replica.Replay(cfg, state, entries, out,
		func(r pebble.Reader) (err error) { spent, err = queue.SpentIn(r); return err },
		func(r pebble.Reader) (err error) { issued, err = registry.IssuedIn(r); return err })
	return &logtail.State{File: out.Name(), At: at, Ledger: m.tail.Ledger(), Registry: m.registry.State(), Spent: spent, Issued: issued}, errors.Join(err, out.Close(), os.RemoveAll(cfg.Dir))
}
