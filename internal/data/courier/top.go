package courier

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/folder"
)

// A destination that is a folder looks like an empty one while its disk is not mounted. So it has a mark at its top, without which no
// task's folder is begun there. The leader has the mark made once, and a store that has seen it remembers that on its own disk.

var errUnmarked = errors.New("the destination has no " + api.TopMark)

// memoryOf names the file that says that the store has seen the mark of a destination, given its path or its name.
func (c *Courier) memoryOf(key string) string {
	return filepath.Join(c.node.Dir, fmt.Sprintf("destination-%.8x", sha256.Sum256([]byte(filepath.Clean(key)))))
}

// checkTop fails with errUnmarked if the top is there, and has no mark.
func (c *Courier) checkTop(to *api.Destination) error {
	_, err := os.Stat(filepath.Join(to.GetUrl(), api.TopMark))
	if errors.Is(err, fs.ErrNotExist) {
		return errUnmarked
	}
	for _, key := range []string{to.GetUrl(), to.GetName()} {
		if err == nil && !c.remembers(key) {
			err = durable.WriteFile(c.memoryOf(key), []byte(key), 0o600)
		}
	}
	return err
}

// A server's "no such file" is proof only if its disk is mounted and, in a cluster, every data server is up. Where a store cannot tell,
// it leaves the claim to the leader, which asks its log and every store what has been delivered there.
var (
	errEmpty  = errors.New("the destination shows nothing at all")
	errSpread = errors.New("the destination is a cluster")
)

// doubtServer fails with those of the two that apply.
func (t *trip) doubtServer(ctx context.Context) (doubts error) {
	empty, err := t.storage.LooksUnmounted(ctx)
	if err != nil {
		return err
	} else if empty {
		doubts = errEmpty
	}
	if t.folder.IsSpread() {
		return errors.Join(doubts, errSpread)
	}
	return doubts
}

// rememberServer notes that a task's mark has been seen at a server. Each store that carries anything there does, so one may fail to.
func (c *Courier) rememberServer(to *api.Destination) {
	if url := to.GetUrl(); !filepath.IsAbs(url) && !c.remembers(url) {
		_ = durable.WriteFile(c.memoryOf(url), []byte(url), 0o600)
	}
}

func (c *Courier) remembers(key string) bool {
	_, err := os.Stat(c.memoryOf(key))
	return !errors.Is(err, fs.ErrNotExist)
}

// survey takes one step of an api.Survey.
func (c *Courier) survey(ctx context.Context, order *api.DeliveryOrder) (*api.TopView, error) {
	if url := order.GetDestination().GetUrl(); !filepath.IsAbs(url) {
		return &api.TopView{WasMarked: c.remembers(url)}, nil
	}
	d, err := c.destination(order.GetDestination())
	if err != nil {
		return nil, err
	}
	top, view := d.cfg.GetUrl(), &api.TopView{}
	probe := filepath.Join(top, api.TopMark+"-"+filepath.Base(order.GetSurvey().GetProbe()))
	err = d.look(ctx, "", c.patience(), func(context.Context) error {
		switch order.GetSurvey().GetStep() {
		case api.Survey_STEP_PUT:
			if err := folder.CheckMounted(top); err != nil {
				return err
			}
			return durable.WriteFile(probe, []byte(destination.TopMarkText), 0o644)
		case api.Survey_STEP_CONFIRM:
			return errors.Join(durable.Rename(probe, filepath.Join(top, api.TopMark)), c.checkTop(d.cfg))
		case api.Survey_STEP_DISCARD:
			return os.Remove(probe)
		default:
			entries, err := os.ReadDir(top)
			for _, e := range entries {
				view.Probed = view.GetProbed() || e.Name() == filepath.Base(probe)
				view.Used = view.GetUsed() || !strings.Contains(e.Name(), api.TopMark) // a probe that is being written has a prefix too
				view.HasFolders = view.GetHasFolders() || e.IsDir()
			}
			view.WasMarked, view.Moved = c.checkTop(d.cfg) == nil || c.remembers(top), c.remembers(d.cfg.GetName())
			return err
		}
	})
	if err != nil {
		return nil, err
	}
	return view, nil
}
