package generate

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

func generated(t *testing.T, name string, seed uint64, o Options) *scenario.Scenario {
	t.Helper()
	s, err := Generate(name, seed, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// Planners are tuned against these scenarios and compared by them, so their draws and their bounds
// must never change. Do not put a new hash here: give a changed scenario a new name.
func TestGeneratorsAreFrozen(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("other processors fuse multiplications and additions, and so round differently")
	}
	for _, c := range []struct {
		name string
		Options
		want string
	}{
		{"night", Options{Divisible: 0.7}, "4bbfd9ed9d972ea8"},
		{"night", Options{Days: 3}, "0ed8d9ce665ec4f7"},
		{"stampede", Options{Scale: 0.25, Days: 2}, "9527fa7d0e6d6578"},
		{"columns", Options{}, "b095e6d49ead2802"},
		{"skims", Options{}, "8fb58032f4496810"},
		{"heavy-night", Options{}, "44110d9cb7332ced"},
		{"heavy-night", Options{Scale: 0.1, Days: 3}, "c95bd3c4f5bc3206"},
		{"heavy-night", Options{Scale: 4, Full: true}, "113393bb385d7583"},
		{"real-night", Options{}, "923daab8d7ecfe16"},
		{"real-night", Options{Scale: 0.1, Days: 3}, "10918437fad80a89"},
		{"real-night", Options{Scale: 4, Full: true}, "3996ee8a9fafc491"},
		{"long-jobs", Options{Scale: 0.5}, "f34d0af7ec4847d7"},
		{"long-jobs", Options{Scale: 1, Full: true}, "737a4b93047d7db5"},
	} {
		hash := sha256.New()
		if err := json.NewEncoder(hash).Encode(generated(t, c.name, 1, c.Options)); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%.8x", hash.Sum(nil)); got != c.want {
			t.Errorf("%s with %+v has become %s", c.name, c.Options, got)
		}
	}
}

func TestTheHeavyNightKeepsItsTable(t *testing.T) {
	const part = 10.0 / 500 // of the full size
	s := generated(t, "heavy-night", 7, Options{Full: true, Scale: 10})
	l := Weigh(s)
	var links, caches, serving float64
	for _, r := range s.Regions {
		links, caches = links+r.LinkBytesPerS, caches+float64(r.CacheBytes())
		for _, c := range r.CacheNodes {
			serving += c.ServeBytesPerS
		}
	}
	near(t, 0.08, map[string][2]float64{
		"jobs": {float64(l.Jobs), 5e6 * part}, "slots": {float64(l.Slots), 5e5 * part}, "reclaimable": {l.Reclaimable, 0.3}, "regions": {float64(len(s.Regions)), 20},
		"mean": {l.MeanH, 35.0 / 60}, "median": {l.MedianH, 0.25}, "longest": {l.LongestH, 6}, "crashes": {l.Crashes, 0.14},
		"named": {l.Named, 100e15 * part}, "read": {l.Read, 40e15 * part}, "cold": {s.Bounds.LeastOriginBytes, 4e15 * part}, "written": {l.Written, 0.8e15 * part},
		"links": {links, 160e9 * part}, "caches": {caches, 25.6e15 * part}, "serving": {serving, 2e12 * part}, "bound": {s.Bounds.FinishS, 8.1 * 3600},
		"blocks over columns, which are scattered": {l.Rounding, 1.55},
	})
	for _, want := range []string{"kill origin", "partition region", "wipe control", "wipe cache", "throttle cache", "throttle store", "kill site", "kill pilot", "pause pilot", "reclaim pilot"} {
		if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Action+" "+e.Kind == want && e.TimeS < s.Bounds.FinishS }) {
			t.Errorf("the night has no %s", want)
		}
	}
}

// With baskets as ROOT wrote them, these columns were 5.4% of a file, and their blocks 2.19 and 1.36 times that.
func TestATypicalAnalysisTouchesAsManyBlocksAsInARealFile(t *testing.T) {
	columns := []string{"run", "luminosityBlock", "event", "genWeight", "PV_npvsGood", "MET_pt", "MET_phi", "HLT_IsoMu20", "HLT_Ele23_WPLoose_Gsf",
		"Muon_charge", "Muon_tightId", "Muon_pfRelIso04_all", "Muon_sip3d", "Electron_charge", "Electron_cutBased", "Electron_sip3d", "Jet_jetId", "Jet_btagCSVV2"}
	for _, object := range []string{"Muon", "Electron", "Jet"} {
		columns = append(columns, "n"+object, object+"_pt", object+"_eta", object+"_phi", object+"_mass")
	}
	s := &scenario.Scenario{Layouts: []scenario.Layout{{Name: "l", Columns: NanoAOD()}}, ColumnSets: []scenario.ColumnSet{{Name: "c", Columns: columns}}}
	sel := s.Archive().Selection(&scenario.Job{Columns: "c"}, &scenario.File{Layout: "l"})
	for name, pair := range map[string][2]float64{"share": {sel.Cover(1), 0.054}, "64 KiB": {sel.Cover(64<<10) / sel.Cover(1), 2.19}, "16 KiB": {sel.Cover(16<<10) / sel.Cover(1), 1.36}} {
		if math.Abs(pair[0]/pair[1]-1) > 0.15 {
			t.Errorf("%s: %.3g, want %.3g", name, pair[0], pair[1])
		}
	}
}

func TestEarlierNightsLeaveTheLastAsItIsAndDoNotGiveItAway(t *testing.T) {
	for _, name := range []string{"night", "stampede", "heavy-night"} {
		one, three := generated(t, name, 2, Options{}), generated(t, name, 2, Options{Days: 3})
		last := three.Jobs[len(three.Jobs)-len(one.Jobs):]
		for i, j := range last {
			if j.SubmitS = ms(j.SubmitS - three.ScoredFromS); !reflect.DeepEqual(j, one.Jobs[i]) {
				t.Fatalf("%s: %+v was %+v", name, j, one.Jobs[i])
			}
		}
		archive, work := three.Archive(), [3]map[scenario.Label]float64{{}, {}, {}}
		for _, j := range three.Jobs {
			work[int(2*j.SubmitS/three.ScoredFromS+1e-6)][archive.File(j.Inputs[0]).Dataset] += j.Work() / one.Bounds.WorkSlotS
		}
		var before, same, read, unread float64
		for dataset, share := range work[1] {
			before, same = before+share, same+min(share, work[2][dataset])
		}
		for _, f := range three.Files {
			if f.AddedS > three.ScoredFromS/2 && work[2][f.Dataset] > 0 {
				read++
			} else if f.AddedS > three.ScoredFromS/2 {
				unread++
			}
		}
		if before < 0.5 || same < 0.15 || same > 0.8 || read == 0 || unread < 0.7*read {
			t.Errorf("%s: the night before has %.2f of the last one's work, and %.2f on the same data; of the new files %.0f are read and %.0f not", name, before, same, read, unread)
		}
	}
}
