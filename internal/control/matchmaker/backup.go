package matchmaker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/client"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dirlock"
)

const backupPath = "/v1/backup"

func serveBackup(log *replica.Replica) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := log.Barrier(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		if log.Export(w) != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

// Download copies a backup from the leader to w. It holds every request that was acknowledged before the call.
func Download(ctx context.Context, c *client.Client, w io.Writer) error {
	web, base, _ := c.Connect()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base+backupPath, nil)
	if err != nil {
		return err
	}
	resp, err := web.Do(req)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the matchmakers answered %s", resp.Status))
	}
	if _, err = io.Copy(w, resp.Body); err != nil && !errors.As(err, new(*os.PathError)) {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the backup broke off: %w", err))
	}
	return err
}

// Salvage writes a backup from the folder of a matchmaker that is not running.
func Salvage(dir string, w io.Writer) error {
	cfg := newMachines().config(dir, "", "")
	if _, err := os.Stat(cfg.Dir); err != nil {
		return fmt.Errorf("%s is not a matchmaker's folder: %w", dir, err)
	}
	lock, err := dirlock.Dir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return replica.Salvage(cfg, w)
}

// A queueRestorer stands in for the queue while a backup is restored. Its one command
// is empty, since the real one needs the backup's registry, which has only now been read.
type queueRestorer struct {
	*queue.Queue
	registry *registry.Machine
}

func (q queueRestorer) Apply(b *pebble.Batch, now time.Time, _ []byte) (any, error) {
	founded, err := auth.Founded(q.registry.State().GetCaCertificate())
	if err != nil {
		return nil, fmt.Errorf("the backup describes no grid: %w", err)
	}
	if !now.After(founded) {
		return nil, fmt.Errorf("this machine's clock says %s, which is before the grid was made; a restore needs a right clock", now.Format(time.DateTime))
	}
	restored, err := queue.EncodeRestored(founded)
	if err != nil {
		return nil, err
	}
	return q.Queue.Apply(b, now, restored)
}

// Restore makes dir, which must be empty, the first matchmaker of the grid in a backup.
func Restore(dir, name, address string, backup io.Reader) (*registry.State, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("a matchmaker's address must be HOST:PORT: %w", err)
	}
	lock, err := dirlock.Dir(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if entries, err := os.ReadDir(dir); err != nil {
		return nil, err
	} else if len(slices.DeleteFunc(entries, dirlock.Own)) > 0 {
		return nil, fmt.Errorf("%s is not empty; a restore needs a new folder", dir)
	}
	m := newMachines()
	cfg := m.config(dir, name, address)
	cfg.Machines[registry.Tag] = registry.Restorer{Machine: m.registry, Dir: dir, Name: name, Address: address}
	cfg.Machines[queue.Tag] = queueRestorer{m.queue, m.registry}
	_, err = replica.Restore(cfg, backup, replica.Command{Tag: queue.Tag}, replica.Command{Tag: registry.Tag})
	if err != nil {
		// The folder was empty, and is left so for the next try.
		entries, _ := os.ReadDir(dir)
		for _, e := range slices.DeleteFunc(entries, dirlock.Own) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
		}
	}
	return m.registry.State(), err
}
