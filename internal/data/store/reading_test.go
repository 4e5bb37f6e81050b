package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// settled reports whether every store has read for the ticket, if there is one, and has nothing to count, mend or say.
func (g *grid) settled(ticket string, deep bool) bool {
	answers := g.inspect(ticket, deep)
	for name, answer := range answers {
		s := answer.Standing
		if ticket != "" && !s.Read || s.Surveyed == nil || s.Status.SingleCopies > 0 || len(s.Status.Problems) > 0 {
			return false
		}
		for _, store := range g.Directory().Servers(api.Role_ROLE_STORE, "") {
			if other := store.Name; store.Draining != slices.Contains(s.Draining, other) || other != name && s.Surveyed[other] != answers[other].Generation {
				return false
			}
		}
	}
	return len(answers) == len(g.stores)
}

func (g *grid) flip(s *testStore, stored *api.Stored) {
	if !parceltest.Flip(g.t, s.Dir, output(stored.Object)["result"]) {
		g.t.Fatal("found nothing to damage")
	}
}

func TestAStoreThatHasReadForACheckHasFoundItsBadCopies(t *testing.T) {
	t.Parallel()
	for deep, cfg := range map[bool]Config{false: {}, true: {ScrubRate: 1}} { // at that rate every store is large
		t.Run(fmt.Sprint("deep=", deep), func(t *testing.T) {
			t.Parallel()
			g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, cfg, "s0", "s1", "s2")
			waittest.Until(t, "the first surveys", g.surveyed)
			victim := g.putMany(1, 10)[7]
			waittest.Until(t, "an earlier check passes", func() bool { return g.settled("earlier", deep) })
			g.flip(g.holders(victim)[0], victim)
			waittest.Until(t, "the check passes", func() bool { return g.settled("later", deep) })
			if n := len(g.holders(victim)); n < 2 {
				t.Errorf("it has %d whole copies", n)
			}
		})
	}
}

func TestADrainVerifiesTheCopiesThatStay(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{ScrubRate: 1}, "s0", "s1", "s2")
	waittest.Until(t, "the first surveys", g.surveyed)
	victim := g.putMany(1, 1)[0]
	holders := g.holders(victim)
	for _, state := range []api.SetNodeStateRequest_State{api.SetNodeStateRequest_STATE_DRAINING, api.SetNodeStateRequest_STATE_ACTIVE, api.SetNodeStateRequest_STATE_DRAINING} {
		_, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: holders[0].Name, State: state})
		check(t, err)
		waittest.Until(t, "the stores to settle", func() bool { return g.settled("", false) })
		if state == api.SetNodeStateRequest_STATE_ACTIVE { // it has three copies now, so the next drain sends none
			g.flip(holders[1], victim)
		}
	}
	if n := len(g.holders(victim)); n != 3 {
		t.Errorf("the drain is over, and %d copies that stay are whole", n-1)
	}
}

func TestCopiesAtOneSiteAreReportedUntilAnotherSiteHasOne(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s0", "s1")
	all := g.putMany(1, 10)
	g.wipe(g.stores[2])
	g.awaitSites(1, all)
	g.cfg.Capacity = 1
	g.start(g.stores[2])
	waittest.Until(t, "a store reports them", func() bool {
		return strings.Contains(fmt.Sprint(g.standingOf(g.stores[0]).GetProblems(), g.standingOf(g.stores[1]).GetProblems()), "all at one site")
	})
	g.stores[2].stop()
	g.cfg.Capacity = 0
	g.start(g.stores[2])
	waittest.Until(t, "the reports end", func() bool { return g.settled("", false) })
	for _, stored := range all {
		if !slices.Contains(g.holders(stored), g.stores[2]) {
			t.Errorf("%s is at one site", stored.Object)
		}
	}
}

func TestAPassingReadErrorOnBothHoldersLosesNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1")
	all := g.putMany(1, 5)
	var packs []string
	for _, s := range g.stores {
		s.stop()
		found, err := filepath.Glob(filepath.Join(s.Dir, "objects", "packs", "*", "*"))
		check(t, err)
		packs = append(packs, found...)
	}
	for _, s := range g.stores {
		g.start(s)
	}
	waittest.Until(t, "the surveys", g.surveyed)
	for _, pack := range packs { // a folder opens, and fails every read
		check(t, errors.Join(os.Mkdir(pack+".folder", 0o700), os.Link(pack, pack+".kept"), os.Symlink(pack+".folder", pack+".link"), os.Rename(pack+".link", pack)))
	}
	for _, s := range g.stores {
		waittest.Until(t, "the report", func() bool { return g.reports(s, "found 5 objects") })
	}
	g.client.GiveUpAfter = time.Second
	if _, err := g.client.Manifest(t.Context(), g.reader(), all[0]); !errors.Is(err, storeclient.ErrUnreachable) {
		t.Errorf("a read meanwhile: %v", err)
	}
	g.client.GiveUpAfter = time.Minute
	for _, pack := range packs {
		check(t, os.Rename(pack+".kept", pack))
	}
	g.awaitSites(2, all)
	waittest.Until(t, "the reports end", func() bool { return g.settled("", false) })
}

func TestAnotherStoreAtAnAddressCannotSayThatAnObjectIsGone(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1")
	stored := g.putMany(1, 1)[0]
	emptied, away := g.stores[0], g.stores[1]
	away.stop()
	g.wipe(emptied)
	g.start(emptied)
	client := storeclient.New(g.connections, storeclient.Fixed([]*api.Node{
		{Name: emptied.Name, Role: api.Role_ROLE_STORE, Address: emptied.Address}, {Name: away.Name, Role: api.Role_ROLE_STORE, Address: emptied.Address},
	}))
	client.GiveUpAfter = time.Second
	if _, err := client.Manifest(t.Context(), g.reader(), stored); !errors.Is(err, storeclient.ErrUnreachable) {
		t.Errorf("got %v", err)
	}
}

// The disk takes writes and passes its probe, and spoils each pack as it is synced.
func TestARepairedCopyCountsOnlyOnceItHasBeenReadBack(t *testing.T) {
	t.Parallel()
	var spoils atomic.Pointer[string]
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{Sync: func(f *os.File) error {
		if dir := spoils.Load(); dir != nil && strings.HasPrefix(f.Name(), *dir) && filepath.Base(f.Name()) != "probe" {
			if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
				_, _ = f.WriteAt([]byte("spoiled"), info.Size()-7) // if it fails, so does the test
			}
		}
		return f.Sync()
	}}, "s0", "s1", "s2")
	waittest.Until(t, "the first surveys", g.surveyed)
	victim := g.putMany(1, 1)[0]
	bad := g.holders(victim)[0]
	spoils.Store(new(bad.Dir))
	g.flip(bad, victim)
	waittest.Until(t, "the check passes", func() bool { return g.settled("ticket", false) })
	if h := g.holders(victim); len(h) != 2 || slices.Contains(h, bad) {
		t.Errorf("it has %d whole copies", len(h))
	}
}

func TestAStoreAsksForAnAuditOnceARestoreHasLiftedTombstones(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1")
	name := g.stores[0].Name
	before := g.inspect("", false)[name]
	g.logTombstone(api.Revival + "task/")
	var after storeclient.Holding
	waittest.Until(t, "it says so", func() bool {
		after = g.inspect("", false)[name]
		return after.Standing != nil && after.Standing.Revived && after.Generation != before.Generation
	})
	g.client.Remember(t.Context(), g.Keyring().Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_STORE, Name: g.Matchmaker.Name}), g.Directory().Servers(api.Role_ROLE_STORE, ""), storeclient.Generations{name: after.Generation})
	waittest.Until(t, "the audit has been taken", func() bool { s := g.inspect("", false)[name].Standing; return s != nil && !s.Revived })
}

func TestDamageOnOneDiskHasTheOtherCopiesOfItsObjectsRead(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{ScrubRate: 1}, "s0", "s1")
	waittest.Until(t, "the first surveys", g.surveyed)
	all := g.putMany(1, 10)
	g.flip(g.stores[0], all[2])
	g.flip(g.stores[1], all[7])
	waittest.Until(t, "a plain check passes", func() bool { return g.settled("plain", false) })
	if !g.inspect("plain", false)[g.stores[1].Name].Standing.OnlyProbed {
		t.Error("it vouches for copies that it has not read")
	}
	first := storeclient.ID{Key: all[2].GetObject(), Hash: parcel.HashFrom(all[2].GetManifestHash())}
	g.client.Verify(t.Context(), g.stores[0].Token(auth.Store), g.Directory().Node(g.stores[0].Name), []storeclient.ID{first})
	waittest.Until(t, "the other store finds its own", func() bool { return g.inspect("", false)[g.stores[1].Name].Erred != "" })
	waittest.Until(t, "both are mended", func() bool { return g.settled("", false) })
	g.stores[0].stop()
	g.mustRead(all)
}
