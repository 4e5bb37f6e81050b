package store

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node"
)

// connectionsOf calls stores as a server does, with its certificate.
func connectionsOf(t *testing.T, n *node.Node) *http.Client {
	connections := &http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_STORE)}
	t.Cleanup(connections.CloseIdleConnections)
	return connections
}

func TestARegionsStoreCannotReadOrChangeTheCentresOutputs(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "c0", "c1", "r1-a")
	all, rogue, central := g.putMany(1, 1), g.stores[2], g.stores[0]
	id, connections := storeclient.ID{Key: all[0].GetObject(), Hash: parcel.HashFrom(all[0].GetManifestHash())}, connectionsOf(t, rogue.Node)
	object := storeclient.ObjectPath + storeclient.Query(id.Key, id.Hash)
	made := func(claims *api.Claims) string { return rogue.Keys.Sign(auth.Store, claims) }
	reads := &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: "task/"}
	for name, c := range map[string]struct {
		method, path, token string
		want                int
	}{
		"with a capability of the leader's": {"GET", object, g.Keyring().Sign(auth.Store, reads), http.StatusOK},
		"with one that it has made":         {"GET", object, made(reads), http.StatusUnauthorized},
		"with its own token":                {"GET", object, rogue.Token(auth.Store), http.StatusForbidden},
		"writing":                           {"PUT", object, made(&api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: id.Key}), http.StatusUnauthorized},
		"as a matchmaker":                   {"POST", api.DeliverPath, made(&api.Claims{Role: api.Role_ROLE_MATCHMAKER, Name: rogue.Name}), http.StatusUnauthorized},
		"with a matchmaker's token":         {"POST", api.DeliverPath, g.Matchmaker.Token(auth.Store), http.StatusUnauthorized},
		"abandoning":                        {"POST", storeclient.HoldsPath + "?abandon=1", rogue.Token(auth.Store), http.StatusForbidden},
		"with another store's token":        {"POST", storeclient.HoldsPath, g.stores[1].Token(auth.Store), http.StatusUnauthorized},
	} {
		req, err := http.NewRequestWithContext(t.Context(), c.method, "https://"+central.Address+c.path, strings.NewReader("[]"))
		check(t, err)
		auth.SetBearer(req, c.token)
		resp, err := connections.Do(req)
		check(t, err)
		if resp.Body.Close(); resp.StatusCode != c.want {
			t.Errorf("%s: got %s, want %d", name, resp.Status, c.want)
		}
	}
	asRogue := storeclient.New(connections, rogue.Directory)
	if _, answered := asRogue.Holds(t.Context(), rogue.Token(auth.Store), []*api.Node{g.Directory().Node(central.Name)}, nil)[central.Name]; !answered {
		t.Error("it cannot ask what repair needs to know")
	}
	g.mustRead(all)
}

func TestACacheReadsOnlyTheOutputsThatItIsGranted(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "c0", "c1")
	stored, cache := g.putMany(1, 1)[0], g.Join(&api.Node{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r1", CapacityBytes: 1}, "")
	connections := connectionsOf(t, cache)
	read := func(capability string) error {
		file := &api.File{Id: 1, Object: stored.GetObject(), Path: "result", Size: int64(len(output(stored.GetObject())["result"])), Capability: capability}
		fetch, err := content.NewFetch(file, cache.Token(auth.Data))
		check(t, err)
		fetch.Address, fetch.Count, fetch.Patience = g.stores[0].Address, 1, time.Minute
		return fetch.Do(t.Context(), connections, func(content.File, content.Block) error { return nil })
	}
	file := &api.File{Id: 1, Object: stored.GetObject(), Path: "result", Size: int64(len(output(stored.GetObject())["result"]))}
	check(t, read(g.Granted(file).GetCapability()))
	for name, capability := range map[string]string{
		"none": "", "one that it has made": cache.Keys.Input(file, 0).GetCapability(), "another file's": g.Granted(&api.File{Id: 1}).GetCapability(),
	} {
		if err := read(capability); err == nil || content.Status(err) != http.StatusServiceUnavailable {
			t.Errorf("with %s: got %v, want a refusal that fails no job", name, err)
		}
	}
}

func TestAStoreCannotUseACapabilityThatItIsShown(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "c0", "c1", "r1-a")
	shown, rogue := g.Keyring().Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: "task/1/"}), g.stores[2]
	_, err := storeclient.New(connectionsOf(t, rogue.Node), rogue.Directory).Manifest(t.Context(), shown, g.putMany(1, 1)[0])
	bugtest.Shows(t, err == nil, "3409: a store that a reader has asked for one of a task's outputs can read the others", err)
}
