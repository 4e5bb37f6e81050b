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
	"example.org/tess/internal/platform/durable"
)

// A destination that is a folder looks like an empty one while its disk is not mounted. So it has a mark at its top, without which no
// task's folder is begun there. The leader has the mark made once, and a store that has seen it remembers that on its own disk.

var errUnmarked = errors.New("the destination has no " + api.TopMark)

func (c *Courier) memoryOf(top string) string {
	return filepath.Join(c.node.Dir, fmt.Sprintf("destination-%.8x", sha256.Sum256([]byte(filepath.Clean(top)))))
}

// checkTop fails with errUnmarked if the top is there, and has no mark.
func (c *Courier) checkTop(top string) error {
	if _, err := os.Stat(filepath.Join(top, api.TopMark)); errors.Is(err, fs.ErrNotExist) {
		return errUnmarked
	} else if err != nil || c.remembers(top) {
		return err
	}
	return durable.WriteFile(c.memoryOf(top), []byte(top), 0o600)
}

func (c *Courier) remembers(top string) bool {
	_, err := os.Stat(c.memoryOf(top))
	return !errors.Is(err, fs.ErrNotExist)
}

// survey takes one step of an api.Survey.
func (c *Courier) survey(ctx context.Context, order *api.DeliveryOrder) (*api.TopView, error) {
	d, err := c.destination(order.GetDestination())
	if err != nil {
		return nil, err
	}
	top, view := d.cfg.GetUrl(), &api.TopView{}
	probe := filepath.Join(top, api.TopMark+"-"+filepath.Base(order.GetSurvey().GetProbe()))
	err = d.look(ctx, c.patience(), func(context.Context) error {
		switch order.GetSurvey().GetStep() {
		case api.Survey_STEP_PUT:
			return durable.WriteFile(probe, []byte("tess delivers here only while it sees this file.\n"), 0o644)
		case api.Survey_STEP_CONFIRM:
			return errors.Join(durable.Rename(probe, filepath.Join(top, api.TopMark)), c.checkTop(top))
		case api.Survey_STEP_DISCARD:
			return os.Remove(probe)
		default:
			entries, err := os.ReadDir(top)
			for _, e := range entries {
				view.Probed = view.GetProbed() || e.Name() == filepath.Base(probe)
				view.Used = view.GetUsed() || !strings.Contains(e.Name(), api.TopMark) // a probe that is being written has a prefix too
			}
			view.WasMarked = c.checkTop(top) == nil || c.remembers(top)
			return err
		}
	})
	if err != nil {
		return nil, err
	}
	return view, nil
}
