package e2e

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/node"
)

func TestTheCheckNamesTwoStoresOfOneName(t *testing.T) {
	t.Parallel()
	g, address := startDepot(t, 0), must(node.FreeAddresses(1))[0]
	dir := t.TempDir()
	g.Run("store", "init", dir)
	twin := g.Command(t.Context(), "store", "--dir", dir, "--listen", address, "--join", "@"+localgrid.TokenPath(g.Dir, api.Role_ROLE_STORE, "store-0"))
	must(0, twin.Start())
	defer func() { _, _ = twin.Process.Kill(), twin.Wait() }()
	g.comesToSay("callers are sent to", "grid", "--check")
	g.Kill("store-0")
	g.comesToPass()
}
