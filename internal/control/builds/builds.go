// Package builds serves tess itself, on a relay, to the scripts that start pilots. So a build crosses a region's link once for each relay.
package builds

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

const (
	keepUnused = 7 * 24 * time.Hour
	// patience is for the leader's answer, and for the stores' next byte.
	patience = 30 * time.Second
)

// A shelf has a folder for each build, named by its hash.
type shelf struct {
	node    *node.Node
	dir     string
	leader  api.ReleasesClient
	stores  *storeclient.Client
	flights singleflight.Group
	checked sync.Map // when each copy was last found whole
}

// Mount adds the route to a relay. Fetches end with ctx, and not with the caller that began them.
func Mount(ctx context.Context, n *node.Node) {
	s := &shelf{
		node: n, dir: filepath.Join(n.Dir, "builds"), leader: api.NewReleasesClient(n.Control, dial.MatchmakerURL),
		stores: storeclient.New(&http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_STORE)}, n.Directory),
	}
	s.stores.GiveUpAfter = patience
	n.Handle("GET "+api.BuildPath+"{sum}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sum := r.PathValue("sum")
		if !api.IsSHA256(sum) {
			http.NotFound(w, r)
			return
		}
		trust := n.Directory().Lease()
		if r.FormValue("paused") != "0" { // the script has failed once
			trust = time.Second
		}
		switch _, err, _ := s.flights.Do(sum, func() (any, error) { return nil, s.stock(ctx, sum, trust) }); {
		case connect.CodeOf(err) == connect.CodeNotFound:
			http.NotFound(w, r)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.ServeFile(w, r, s.path(sum))
		}
	}), auth.Relay, api.Role_ROLE_SITE)
}

func (s *shelf) path(sum string) string { return filepath.Join(s.dir, sum, api.BuildMember) }

// stock sees to a whole copy. Each script checks what it gets, so the last reading of the copy is trusted for a while.
func (s *shelf) stock(ctx context.Context, sum string, trust time.Duration) error {
	last, _ := s.checked.Load(sum)
	if at, _ := last.(time.Time); time.Since(at) < trust {
		return nil
	}
	if !s.whole(sum) {
		if err := s.fetch(ctx, sum); err != nil {
			s.node.Log.Warn("cannot fetch a build for pilots", "sha256", sum, "error", err)
			return err
		}
	}
	now := time.Now()
	s.checked.Store(sum, now)
	_ = os.Chtimes(filepath.Dir(s.path(sum)), now, now) // at worst it is fetched again
	return nil
}

func (s *shelf) whole(sum string) bool {
	file, err := os.Open(s.path(sum))
	if err != nil {
		return false
	}
	defer file.Close()
	program, err := gzip.NewReader(file)
	if err != nil {
		return false
	}
	hash := sha256.New()
	_, err = io.Copy(hash, program)
	return err == nil && hex.EncodeToString(hash.Sum(nil)) == sum
}

func (s *shelf) fetch(ctx context.Context, sum string) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	access, err := dial.Retry(asking, time.Second, s.leader.FindBuild, &api.FindBuildRequest{Sha256: sum})
	if err != nil {
		return err
	}
	folders, _ := os.ReadDir(s.dir) // there are none at first
	for _, folder := range folders {
		if info, _ := folder.Info(); folder.Name() == sum || info != nil && time.Since(info.ModTime()) > keepUnused {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, folder.Name())))
		}
	}
	if err != nil {
		return err
	}
	_, err = s.stores.Extract(ctx, access.Capability, access.Stored, filepath.Dir(s.path(sum)), api.BuildMember)
	return err
}
