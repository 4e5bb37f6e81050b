package userapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/liveness"
)

// The leader's half of keeping cancelled jobs' logs. The rule is in package queue.

const (
	salvagedAtOnce = 8  // jobs, each of which holds one piece's logs in memory
	salvagePage    = 16 // jobs in a command, each of which names up to api.MaxPieces objects
	// salvageFor is how long servers that may have a job's logs are waited for.
	salvageFor = 24 * time.Hour
)

func logNames() []string { return []string{"stdout", "stderr"} }

func (svc *Service) salvageLogs(ctx context.Context) {
	toCaches := &http.Client{Transport: svc.Node.Dialer.Bulk(api.Role_ROLE_CACHE)}
	defer toCaches.CloseIdleConnections()
	caches := checkpoint.NewClient(liveness.NewClient(toCaches), svc.stores.HTTP(), "", svc.Directory)
	const soon = 50 * time.Millisecond // for a pilot to store its logs
	for pause := soon; ; pause = min(2*pause, svc.Directory().Lease()/12) {
		svc.front.Note(ctx, "keep the logs of cancelled jobs", svc.salvageAll(ctx, caches))
		select {
		case <-svc.cancelled:
			pause = soon
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// salvageAll tries each filed job once.
func (svc *Service) salvageAll(ctx context.Context, caches *checkpoint.Client) (failure error) {
	for after := (*queue.Salvage)(nil); ctx.Err() == nil; {
		var page []*queue.Unsalvaged
		if err := svc.Log.View(func(r pebble.Reader) (err error) {
			page, err = queue.ReadUnsalvaged(r, after, salvagePage)
			return err
		}); err != nil || len(page) == 0 {
			return errors.Join(err, failure)
		}
		done := make([]*queue.Salvage, len(page))
		var group errgroup.Group
		group.SetLimit(salvagedAtOnce)
		for i, job := range page {
			group.Go(crash.Caught(ctx, func() (err error) {
				done[i], err = svc.salvage(ctx, caches, job)
				return err
			}))
		}
		if err := group.Wait(); err != nil {
			failure = err
		}
		if done = slices.DeleteFunc(done, func(s *queue.Salvage) bool { return s == nil }); len(done) > 0 {
			if _, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Salvaged{Salvaged: &queue.Salvaged{Jobs: done}}}); err != nil {
				return err
			}
		}
		after = page[len(page)-1].Salvage
	}
	return nil
}

// salvage stores a job's logs. It returns nil if the job must be tried again.
func (svc *Service) salvage(ctx context.Context, caches *checkpoint.Client, job *queue.Unsalvaged) (*queue.Salvage, error) {
	waited := svc.Log.Now().Sub(time.UnixMilli(job.GetSinceMs()))
	if job.Stopping && waited < svc.Directory().Lease() {
		return nil, nil //nolint:nilnil // see above
	}
	done := &queue.Salvage{Task: job.GetTask(), Job: job.GetJob()}
	for _, piece := range job.Pieces {
		stored, err := svc.copyLogs(ctx, caches, job.User, piece)
		switch {
		case err == nil:
			done.Logs = append(done.Logs, stored)
		case errors.Is(err, checkpoint.ErrNone), errors.Is(err, storeclient.ErrGone):
		case waited < salvageFor:
			return nil, err
		}
	}
	return done, nil
}

// copyLogs may be repeated, since the same logs make the same object.
func (svc *Service) copyLogs(ctx context.Context, caches *checkpoint.Client, owner string, piece *api.BegunPiece) (*api.Stored, error) {
	logs, err := svc.savedLogs(ctx, caches, piece)
	if err != nil {
		return nil, err
	}
	var files []parcel.Source
	for _, name := range logNames() {
		files = append(files, parcel.Bytes(name, logs[name]))
	}
	p, err := parcel.New(files, nil)
	if err != nil {
		return nil, err
	}
	object := api.LastLogsObject(piece.GetId())
	capability := svc.Node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: object, Owner: owner, ExpiresMs: svc.front.ReadEndMs()})
	stored, err := svc.stores.Put(ctx, capability, object, p)
	return &api.Stored{Object: object, ManifestHash: stored.GetManifestHash(), Size: stored.GetSize(), ListBytes: stored.GetListBytes(), Regions: stored.GetRegions()}, err
}

func (svc *Service) savedLogs(ctx context.Context, caches *checkpoint.Client, piece *api.BegunPiece) (map[string][]byte, error) {
	task := piece.GetId().GetTask()
	if part := piece.GetPart(); part != nil && part.GetRegion() == "" {
		stored := &api.Stored{Object: api.AttemptObject(piece.GetId()), ManifestHash: part.GetHash()}
		return svc.stores.Contents(ctx, svc.front.ReadCapability(api.TaskObjects(task)), stored, logNames()...)
	}
	capability := svc.Node.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadsSaves: task, ExpiresMs: svc.front.ReadEndMs()})
	contents := map[parcel.Hash][]byte{}
	m, err := caches.Fullest(ctx, capability, piece, checkpoint.Wanted{Patterns: logNames()}, func(f parcel.File, r io.Reader) error {
		if f.Size > 2*svc.settings().GetMaxLogBytes() { // the leader's memory does not rest on a cache's word
			return parcel.ErrCorrupt
		}
		var data bytes.Buffer
		err := f.Copy(&data, r)
		contents[f.Hash] = data.Bytes()
		return err
	})
	if err != nil {
		return nil, err
	}
	logs := map[string][]byte{}
	for _, f := range m.Files {
		if slices.Contains(logNames(), f.Name) {
			logs[f.Name] = contents[f.Hash]
		}
	}
	return logs, nil
}
