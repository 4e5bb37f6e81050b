package matchmaker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"connectrpc.com/connect"

	"example.org/tess/client"
	"example.org/tess/internal/control/replica"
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

// Salvage writes a backup from the folder of a matchmaker that is not running. If it returns a Poison, the backup ends before that.
func Salvage(dir string, w io.Writer) (*replica.Poison, error) {
	cfg := newMachines().config(dir, "", "")
	if _, err := os.Stat(cfg.Dir); err != nil {
		return nil, fmt.Errorf("%s is not a matchmaker's folder: %w", dir, err)
	}
	lock, err := dirlock.Dir(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	err = replica.Salvage(cfg, w)
	poison, poisoned := errors.AsType[*replica.Poison](err)
	if poisoned {
		cfg = newMachines().config(dir, "", "")
		cfg.Before = poison.Index
		err = replica.Salvage(cfg, w)
	}
	return poison, err
}
