package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/dirlock/dirlocktest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestAServerStopsWhenAnotherHasTakenItsFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	view := dirlocktest.AsShared(t, dir)
	n := nodetest.New(t, nil).Join(&api.Node{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0"}, view)
	dirlocktest.TakeOver(t, dir)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := n.Serve(ctx); !errors.Is(err, dirlock.ErrLost) {
		t.Errorf("it ended with %v", err)
	}
}
