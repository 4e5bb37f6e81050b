package registry_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func TestAKeyIsRetiredOnlyOnceEveryServerHasSavedTheNext(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: 1})
	n, _ := serve(g, cache("a"), "")
	g.Settle(n)
	path := filepath.Join(n.Dir, "identity")
	waittest.Until(t, "no file can take the identity's place", func() bool { return os.Remove(path) == nil && os.Mkdir(path, 0o700) == nil })
	var reports atomic.Int32
	n.SetStatus(func() *api.NodeStatus { reports.Add(1); return new(api.NodeStatus) })
	rotate := func(retire bool) error {
		_, err := g.Registry.RotateKey(t.Context(), &api.RotateKeyRequest{Retire: retire})
		return err
	}
	must(t, rotate(false))
	g.Settle(n)
	reports.Store(0)
	waittest.Until(t, "it has reported since", func() bool { return reports.Load() > 2 })
	if rotate(true) == nil {
		t.Fatal("the only key on its disk has been retired")
	}
	must(t, os.Remove(path))
	waittest.Until(t, "it saves the new key", func() bool { return len(node.SavedDirectory(n.Dir).GetKeyIds()) == 2 })
	waittest.Until(t, "the old one is retired", func() bool { return rotate(true) == nil })
}
