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

	"github.com/google/renameio/v2"

	"example.org/tess/api"
)

// RememberStoresIn has the client note the stores' addresses in a file. A later one then connects to them while it
// asks the matchmakers which to use, and saves two round trips. The file is only a hint, and any failure is ignored.
// Call it before the client is used.
func (c *Client) RememberStoresIn(file string) { c.hints = file }

func (c *Client) hintsHeading() string { return fmt.Sprintf("grid %.16x\n", sha256.Sum256(c.ca)) }

func (c *Client) noteStores(stores []*api.Node) {
	const few = 8 // beyond which most connections would be wasted
	if c.hints == "" {
		return
	}
	c.noted.Do(func() {
		text := c.hintsHeading()
		for i := 0; i < len(stores) && len(stores) <= few; i++ {
			text += stores[i].GetAddress() + "\n"
		}
		if old, _ := os.ReadFile(c.hints); string(old) != text && os.MkdirAll(filepath.Dir(c.hints), 0o700) == nil {
			_ = renameio.WriteFile(c.hints, []byte(text), 0o600)
		}
	})
}

// warmStores opens a connection to each store that was noted, in the background.
func (c *Client) warmStores(ctx context.Context) {
	text, _ := os.ReadFile(c.hints)
	addresses, ours := strings.CutPrefix(string(text), c.hintsHeading())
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
