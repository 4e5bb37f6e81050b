package store

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/waittest"
)

// Nothing has read the damaged copy when another holder's disk fails with no sign. Each store has a loopback address of its own.
func TestByDefaultAnOutputOutlivesUnseenDamageAndALostDisk(t *testing.T) {
	t.Parallel()
	g := newGridAsSet(t, &api.Settings{LeaseS: 2}, anyAddress, patient(Config{ScrubRate: 1}), "s0", "s1", "s2", "s3")
	waittest.Until(t, "the first surveys", g.surveyed)
	all := g.putMany(1, 1)
	holders := g.holders(all[0])
	if !parceltest.Flip(t, holders[0].Dir, output(all[0].Object)["result"][:1000]) {
		t.Fatal("found nothing to damage")
	}
	g.wipe(holders[1])
	g.mustRead(all)
	g.start(holders[1])
	g.awaitSites(3, all)
}

func TestWithTwoCopiesAnOutputOutlivesUnseenDamageAndALostDisk(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	stored, damaged := g.putMany(1, 1)[0], g.stores[0]
	damaged.stop() // so that nothing reads its copy in time
	if !parceltest.Flip(t, damaged.Dir, output(stored.Object)["result"][:1000]) {
		t.Fatal("found nothing to damage")
	}
	g.wipe(g.stores[1])
	g.start(damaged)
	whole := len(g.holders(stored))
	bugtest.Shows(t, whole == 0, "104: with two copies, unseen rot and one lost disk lose an output", whole)
}

func TestAThirdCopyCrossesNoLinkThatItNeedNot(t *testing.T) {
	t.Parallel()
	for crossings, sites := range [][]string{{"r0-a", "r0-a", "r0-b", "c0", "c1"}, {"r0-a", "r0-a", "c0", "c1"}} {
		g := newGridAsSet(t, &api.Settings{LeaseS: 2}, anyAddress, patient(Config{}), sites...)
		g.client.Region = "r0"
		waittest.Until(t, "the first surveys", g.surveyed)
		for _, stored := range g.putMany(1, 20) {
			byRegion := map[string]int{}
			for _, s := range g.holders(stored) {
				byRegion[s.Region]++
			}
			if byRegion[placement.Centre] != crossings || byRegion["r0"] != 3-crossings {
				t.Fatalf("with stores at %q, the regions of %s are %v", sites, stored.Object, byRegion)
			}
		}
	}
}

func TestTheScrubOfAnyStoreTakesAWeekAtMost(t *testing.T) {
	for _, u := range []packs.Usage{{Bytes: 1e9}, {Bytes: 100e12}, {Bytes: 2e15}, {Bytes: 1e12, Objects: 5e9}} {
		if days := max(u.Bytes, u.Objects*leastScrubCost) / usualScrubRate(u, 0, placement.Policy{Copies: placement.Usual}) / 86400; days > 7 {
			t.Errorf("%+v takes %d days", u, days)
		}
	}
}

// Bug 5102.
func TestAnOutputOfARegionWithOneStoreCrossesItsLinkOnce(t *testing.T) {
	t.Parallel()
	g := newGridAsSet(t, &api.Settings{LeaseS: 2}, anyAddress, patient(Config{}), "r0-a", "c0", "c1")
	g.client.Region = "r0"
	waittest.Until(t, "the first surveys", g.surveyed)
	const size = 4 << 20
	stored, err := g.put("task/1/0/1/", parceltest.Files{"result": parceltest.Noise("a", size)}.Parcel(t))
	check(t, err)
	if passed := total(t, "sent_bytes", g.stores[0]); passed > 1.1*size {
		t.Errorf("the region's store sent %.0f bytes for an output of %d", passed, size)
	}
	waittest.Until(t, "the third copy", func() bool { return len(g.holders(stored)) == 3 })
}

// Bug 104.
func TestWithTwoCopiesTheScrubIsAsFastAsItsDisksCanSpare(t *testing.T) {
	for bytes, days := range map[int64]int64{1e12: 0, 40e12: 1, 220e12: 4, 2e15: 7} {
		if got := bytes / usualScrubRate(packs.Usage{Bytes: bytes}, 12, placement.Policy{Copies: placement.Least}) / 86000; got != days {
			t.Errorf("%d bytes on 12 disks take %d days, not %d", bytes, got, days)
		}
	}
}
