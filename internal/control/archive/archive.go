// Package archive moves the records of ended tasks' jobs from the replicated state to the stores, and reads them back.
// The rules are in the queue's archive.go. A volume is an object (and its spare) with one member: its JobRecords, compressed, and then sealed,
// since the stores and those who may read the task's outputs could otherwise read its jobs' arguments and variables.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/node"
)

const (
	// DefaultAfter is as far back as a new leader looks for the files that tasks have used.
	DefaultAfter = 4 * 24 * time.Hour
	// Prefix stands in a volume's name where an output's has its job.
	Prefix = "records-"

	volumeSize    = 1 << 20          // before compression. To read any job is to fetch its whole volume.
	storePatience = 10 * time.Second // after which stores that have sent nothing count as unavailable
	tasksPerRound = 1024
	tasksAtOnce   = 4
)

// An Archive is one matchmaker's way to the volumes.
type Archive struct {
	node    *node.Node
	log     *replica.Replica
	stores  *storeclient.Client
	copies  *receipts.Checker
	running context.Context
	cache   cache
}

// New returns an Archive, whose fetches end with running.
func New(running context.Context, n *node.Node, log *replica.Replica, toStores http.RoundTripper, copies *receipts.Checker) *Archive {
	a := &Archive{node: n, log: log, copies: copies, running: running, stores: storeclient.New(&http.Client{Transport: toStores}, n.Directory)}
	a.stores.GiveUpAfter = storePatience
	return a
}

func (a *Archive) after() time.Duration {
	return cmp.Or(api.Duration(a.node.Directory().GetLayout().GetSettings().GetArchiveAfterS()), DefaultAfter)
}

// Lead archives what is due, from time to time, until ctx ends.
func (a *Archive) Lead(ctx context.Context) {
	for from, mended := uint64(0), uint64(0); ctx.Err() == nil; {
		began := time.Now()
		due, below, err := a.find(from)
		// A search reads the tasks since the oldest that is open, so the rest bounds its share of the leader's time.
		least := 20 * min(time.Since(began), time.Minute)
		if err == nil {
			err = a.moveAll(ctx, due, below)
		}
		if err == nil && len(due) == tasksPerRound {
			from = due[len(due)-1] + 1
			continue
		} else if err != nil && ctx.Err() == nil {
			a.node.Log.Warn("could not archive the records of old jobs; will try again", "error", err)
		}
		from = 0
		if mended, err = a.mendSome(ctx, mended); err != nil && ctx.Err() == nil {
			a.node.Log.Warn("could not write a spare of old jobs' records; will try again", "error", err)
		}
		for ended := time.Now(); time.Since(ended) < max(min(a.node.Directory().Lease(), a.after()), least); { // the settings may change meanwhile
			select {
			case <-time.After(time.Second):
			case <-ctx.Done():
				return
			}
		}
	}
}

// find returns some of the tasks that are due, from one on, and the result of queue.Unarchived.
func (a *Archive) find(from uint64) (due []uint64, below uint64, err error) {
	err = a.log.View(func(r pebble.Reader) (err error) {
		below, err = queue.Unarchived(r, from, a.log.Now().Add(-a.after()).UnixMilli(), func(task uint64) bool {
			due = append(due, task)
			return len(due) < tasksPerRound
		})
		return err
	})
	return due, below, err
}

func (a *Archive) moveAll(ctx context.Context, due []uint64, below uint64) error {
	if below > 0 {
		if err := a.propose(ctx, &queue.ArchiveJobs{ArchivedBelow: below}); err != nil {
			return err
		}
	}
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(tasksAtOnce)
	for _, task := range due {
		moves.Go(crash.Caught(ctx, func() error {
			// Only what would fail any task ends the round. This one may have been changed or removed meanwhile, or removed
			// in a history that a restore has dropped, so that the stores will never take an object of it.
			if err := a.move(ctx, task); !record.IsRefusal(err) && !errors.Is(err, storeclient.ErrGone) {
				return err
			}
			return nil
		}))
	}
	return moves.Wait()
}

// move archives the rest of a task.
func (a *Archive) move(ctx context.Context, task uint64) error {
	for ctx.Err() == nil {
		var c *queue.ArchiveJobs
		var records *queue.JobRecords
		err := a.log.View(func(r pebble.Reader) (err error) {
			c, records, err = queue.NextVolume(r, task, volumeSize)
			return err
		})
		if err != nil || c == nil {
			return err
		}
		if len(records.GetHistories())+len(records.GetPlans()) > 0 {
			if err := a.store(ctx, task, records, c.GetVolume()); err != nil {
				return err
			}
		}
		if err := a.propose(ctx, c); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// store completes a volume.
func (a *Archive) store(ctx context.Context, task uint64, records *queue.JobRecords, volume *queue.Volume) (err error) {
	if err := volume.NoteHomes(records, placement.Home); err != nil {
		return err
	}
	var sealed []byte
	if sealed, volume.Key, err = pack(records); err != nil {
		return err
	}
	object := newName(a.node.Directory(), task)
	for _, object := range []string{twin(object), object} {
		if volume.Stored, err = a.put(ctx, object, sealed); err != nil {
			return err
		}
		if a.copies.Check(ctx, []*api.Stored{volume.GetStored()})[0] != receipts.Kept { // as for a commit
			return fmt.Errorf("the stores have too few copies of %s", object)
		}
	}
	volume.Stored.Receipts = nil
	return nil
}

func (a *Archive) propose(ctx context.Context, c *queue.ArchiveJobs) error {
	cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_ArchiveJobs{ArchiveJobs: c}})
	if err != nil {
		return err
	}
	applied, err := a.log.Propose(ctx, queue.Tag, cmd)
	result, _ := applied.(queue.Result)
	return errors.Join(err, result.Err)
}
