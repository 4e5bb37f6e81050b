package cache

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// serveEmpty answers for a file that the catalogue gives no bytes, once an origin has found it so.
// It has no block whose fetch would check it.
func (c *Cache) serveEmpty(ctx context.Context, entry *api.File, reply *sealed.Reply) error {
	f, err := content.NewFetch(entry, "")
	if err != nil {
		return err
	}
	f.Patience = c.originPatience()
	reply.Waiting(ctx)
	u, servers := c.sources(entry)
	var reasons []string
	refused := len(servers) > 0
	for i, server := range servers {
		err := c.awaitReady(u, server, entry, f, lastHope(entry, servers, i))
		if err == nil {
			reply.Begin(content.FileOf(entry), 0)
			return reply.Send(sealed.Records{})
		}
		refused, reasons = refused && errors.Is(err, content.ErrUnavailable), append(reasons, fmt.Sprintf("origin %s: %v", server.GetName(), err))
	}
	if refused {
		return c.verdict(content.ErrUnavailable, servers, strings.Join(reasons, "; "))
	}
	return fmt.Errorf("no origin has confirmed that it is empty: %s", strings.Join(reasons, "; "))
}
