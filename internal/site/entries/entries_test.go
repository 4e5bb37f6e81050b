package entries

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func countIn(t *testing.T, c *Counter, data []byte, tree string) (int64, error) {
	return c.Count(t.Context(), int64(len(data)), tree, func(w io.Writer, offset, length int64) error {
		_, err := w.Write(data[offset : offset+length])
		return err
	})
}

func read(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestCounts(t *testing.T) {
	var c Counter
	for _, compression := range []string{"none", "zlib", "lzma", "lz4", "zstd"} {
		data := read(t, "testdata/"+compression+".root")
		for tree, want := range map[string]int64{"Events": 100, "Events;1": 10, "Empty": 0, "Tuple": 1, "Columns": 250, "deep/Runs": 7} {
			if got, err := countIn(t, &c, data, tree); got != want || err != nil {
				t.Errorf("%s in %s: got %d, %v, want %d", tree, compression, got, err, want)
			}
		}
	}
}

func TestCountsOfPublicFiles(t *testing.T) {
	dir := os.Getenv("HEP_SAMPLES")
	if dir == "" {
		t.Skip("needs HEP_SAMPLES")
	}
	for _, f := range []struct {
		name, tree string
		want       int64
	}{
		{"nanoAOD_2015_CMS_Open_Data_ttbar.root", "Events", 200},
		{"uproot-HZZ.root", "events", 2421},
		{"Run2012BC_DoubleMuParked_Muons_1000evts_rntuple_v1-0-0-0.root", "Events", 1000},
	} {
		if got, err := countIn(t, new(Counter), read(t, filepath.Join(dir, f.name)), f.tree); got != f.want || err != nil {
			t.Errorf("%s: got %d, %v", f.name, got, err)
		}
	}
}

func TestABadFileSaysWhatIsWrong(t *testing.T) {
	var c Counter
	good := read(t, "testdata/zlib.root")
	for _, bad := range []struct {
		data       []byte
		tree, want string
	}{
		{good, "events", "it has no events, only Events, Empty, Tuple, Columns, deep/"},
		{good, "deep/Events", "it has no Events, only Runs"},
		{good, "Note", "Note is a TNamed"},
		{good, "Events/x", "not a folder"},
		{good[:len(good)/2], "Events", "cut short"},
		{nil, "Events", "not a ROOT file"},
		{bytes.Repeat([]byte("text\n"), 100), "Events", "not a ROOT file"},
	} {
		_, err := countIn(t, &c, bad.data, bad.tree)
		if _, ok := errors.AsType[BadFileError](err); !ok || !strings.Contains(err.Error(), bad.want) {
			t.Errorf("got %v, want %q", err, bad.want)
		}
	}
}

func TestDamageIsTheFilesFaultAndSparesTheCaller(t *testing.T) {
	var c Counter
	good, random := read(t, "testdata/zstd.root"), rand.New(rand.NewPCG(1, 2))
	refused := 0
	for range 300 {
		data := bytes.Clone(good)
		for range 10 {
			copy(data[4+random.IntN(len(data)-4):], "\x7f\xff\xff\xff")
		}
		_, err := countIn(t, &c, data, []string{"Events", "Columns", "deep/Runs"}[random.IntN(3)])
		if _, bad := errors.AsType[BadFileError](err); bad {
			refused++
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if n, err := countIn(t, &c, good, "Events"); n != 100 || err != nil || refused == 0 {
		t.Errorf("after %d refusals: got %d, %v", refused, n, err)
	}
}

func TestAFailedFetchIsNotTheFilesFault(t *testing.T) {
	_, err := new(Counter).Count(t.Context(), 1000, "Events", func(io.Writer, int64, int64) error { return io.ErrClosedPipe })
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

// However the steps are cut into pieces and runs, the ranges follow one another and end with the file.
func TestRunsCoverEveryEntryOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := Division{Entries: rapid.Int64Range(0, maxEntries).Draw(t, "entries"), Steps: rapid.IntRange(1, 200).Draw(t, "steps")}
		if rapid.Bool().Draw(t, "fixed") {
			d.PerRun = max(divideUp(d.Entries, int64(d.Steps)), 1) + rapid.Int64Range(0, 1000).Draw(t, "more")
		}
		var covered, runs int64
		for step := 0; step < d.Steps; {
			limit := rapid.IntRange(step+1, d.Steps).Draw(t, "limit")
			end := d.Reach(step, limit, rapid.Int64Range(0, d.Entries).Draw(t, "want"))
			first, last := d.First(step), d.First(end)
			if end <= step || end > limit || first != covered || !d.Runs(step, end) && (last > first || end < limit) {
				t.Fatalf("steps %d to %d have entries %d to %d, after %d", step, end, first, last, covered)
			}
			if d.PerRun > 0 && last > first && last != min(first+d.PerRun, d.Entries) {
				t.Fatalf("entries %d to %d are not %d", first, last, d.PerRun)
			}
			if d.Runs(step, end) {
				runs++
			}
			step, covered = end, last
		}
		if covered != d.Entries || runs == 0 || d.Entries == 0 && runs > 1 {
			t.Fatalf("%d runs covered %d entries", runs, covered)
		}
	})
}

func TestRunsComeToLastAboutAnInterval(t *testing.T) {
	const interval = 5 * time.Minute
	for _, c := range []struct {
		start, file time.Duration
		mostRuns    int
		longest     time.Duration
	}{
		{0, time.Second, 2, interval},
		{12 * time.Second, time.Second, 3, interval},
		{12 * time.Second, 75 * time.Minute, 21, interval},
		{time.Second, 20 * time.Hour, 275, interval},
		{10 * time.Minute, 75 * time.Minute, 20, 5 * interval}, // the start alone is too long
	} {
		var s Sizer
		d, runs := Division{Entries: 1e6, Steps: 10_000}, 0
		for step := 0; step < d.Steps; runs++ {
			end := d.Reach(step, d.Steps, s.Want(interval, d.Entries))
			r := Run{Entries: d.First(end) - d.First(step)}
			r.Took = c.start + c.file/1e6*time.Duration(r.Entries)
			if r.Took > c.longest {
				t.Errorf("%+v: a run took %s", c, r.Took)
			}
			s.Observe(r)
			step = end
		}
		if runs > c.mostRuns {
			t.Errorf("%+v: %d runs", c, runs)
		}
	}
}
