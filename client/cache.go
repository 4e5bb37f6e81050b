package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/durable"
)

// CacheIn has the client keep in a folder what saves later ones round trips: the stores' addresses, and the tables of the
// user's packs. The folder may be removed at any time, and any failure to use it is ignored. Call it before the client is used.
func (c *Client) CacheIn(dir string) { c.cache = cache(dir) }

// cache is a folder, or "" for none.
type cache string

func (c cache) get(name string) []byte {
	if c == "" {
		return nil
	}
	data, _ := os.ReadFile(filepath.Join(string(c), name))
	return data
}

func (c cache) put(name string, data []byte) {
	if c != "" && os.MkdirAll(string(c), 0o700) == nil {
		_ = durable.WriteFile(filepath.Join(string(c), name), data, 0o600)
	}
}

// prune drops the tables that were put long ago.
func (c cache) prune() {
	const life = 30 * 24 * time.Hour
	entries, _ := os.ReadDir(string(c))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), tableSuffix) && time.Since(info.ModTime()) > life {
			_ = os.Remove(filepath.Join(string(c), entry.Name()))
		}
	}
}

const (
	storesName  = "stores"
	tableSuffix = ".table"
)

// tableName goes by the pack's content, so what it names never changes.
func tableName(pack *api.Stored) string {
	return fmt.Sprintf("%x%s", pack.GetManifestHash(), tableSuffix)
}

func (c *Client) storesHeading() string { return fmt.Sprintf("grid %.16x\n", sha256.Sum256(c.ca)) }

func (c *Client) noteStores(stores []*api.Node) {
	const few = 8 // beyond which most connections would be wasted
	c.noted.Do(func() {
		text := c.storesHeading()
		for i := 0; i < len(stores) && len(stores) <= few; i++ {
			text += stores[i].GetAddress() + "\n"
		}
		if string(c.cache.get(storesName)) != text {
			c.cache.put(storesName, []byte(text))
		}
	})
}

// warmStores connects in the background to the stores that were noted, while the matchmakers are asked which to use.
func (c *Client) warmStores(ctx context.Context) {
	addresses, ours := strings.CutPrefix(string(c.cache.get(storesName)), c.storesHeading())
	if !ours {
		return
	}
	for address := range strings.FieldsSeq(addresses) {
		go func() {
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/healthz", nil)
			if err != nil {
				return
			}
			if resp, err := c.bulk.RoundTrip(req); err == nil {
				_, _ = io.Copy(io.Discard, io.LimitReader(resp.Body, 4096))
				resp.Body.Close()
			}
		}()
	}
}
