package cacheclient

import (
	"errors"
	"io"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestAReadThatGetsNothingEndsAfterMaxWait(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: 3600, MaxWaitS: 0.2})
	g.Join(&api.Node{Name: "waiting", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "") // listens, and no more
	c := New(g.Matchmaker.Dialer, "r0", g.Directory)
	defer c.Close()
	in := g.Keyring().Input(&api.File{Id: 1, Path: "f", Size: 100}, 0)
	if err := c.Copy(t.Context(), io.Discard, in, 0, 100); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}
