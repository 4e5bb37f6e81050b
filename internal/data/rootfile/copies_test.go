package rootfile

import (
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func fileOf(data []byte) File {
	return File{int64(len(data)), func(w io.Writer, offset, length int64) error {
		_, err := w.Write(data[offset : offset+length])
		return err
	}}
}

func TestACopyOfATreeIsToldFromARangesOwn(t *testing.T) {
	var c Reader
	names, _ := filepath.Glob("testdata/skims/[co]*.root")
	if len(names) < 20 {
		t.Fatalf("the skims are %q", names)
	}
	for _, source := range []string{"source-tree", "source-rntuple"} {
		for _, name := range names {
			var want []string
			if strings.HasPrefix(filepath.Base(name), "copy") {
				want = []string{"Runs"}
			}
			got, err := c.Copies(t.Context(), fileOf(read(t, "testdata/skims/"+source+".root")), fileOf(read(t, name)))
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("%s of %s has copied %q, %v", name, source, got, err)
			}
		}
	}
}

func TestAFileIsACopyOfAllItsTreesThatHaveEntries(t *testing.T) {
	got, err := new(Reader).Copies(t.Context(), fileOf(read(t, "testdata/zlib.root")), fileOf(read(t, "testdata/lzma.root")))
	if want := []string{"Columns", "Events", "Tuple", "deep/Runs"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestADamagedOutputIsNoErrorButAFailedReadIs(t *testing.T) {
	var c Reader
	source, skim := fileOf(read(t, "testdata/skims/source-tree.root")), read(t, "testdata/skims/copy-snapshot-rntuple.root")
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		damaged := slices.Clone(skim)
		for range 3 {
			damaged[rng.IntN(len(damaged))] = byte(rng.Uint32())
		}
		if _, err := c.Copies(t.Context(), source, fileOf(damaged)); err != nil {
			t.Fatal(err)
		}
	}
	source.Fetch = func(io.Writer, int64, int64) error { return io.ErrNoProgress }
	if _, err := c.Copies(t.Context(), source, fileOf(skim)); !errors.Is(err, io.ErrNoProgress) {
		t.Errorf("got %v", err)
	}
}

// BenchmarkLookingForCopies gives what a range pays for each ROOT file that it returns.
func BenchmarkLookingForCopies(b *testing.B) {
	var c Reader
	source := fileOf(read(b, "testdata/skims/source-tree.root"))
	for _, name := range []string{"own-name-tree", "copy-tree"} {
		skim := fileOf(read(b, "testdata/skims/"+name+".root"))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := c.Copies(b.Context(), source, skim); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestACopyOfAHistogramOrAParameterIsToldFromARangesOwn(t *testing.T) {
	var c Reader
	sums := func(name string) File { return fileOf(read(t, "testdata/skims/sums-"+name+".root")) }
	for name, want := range map[string][]string{"source": {"cutflow", "sumw"}, "filled-on": {"cutflow"}, "renamed": {"cutflow"}, "by-uproot": {"cutflow"}, "own": nil} {
		if got, err := c.Copies(t.Context(), sums("source"), sums(name)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s has copied %q, %v", name, got, err)
		}
	}
}

func TestASumThatIsMovedIntoARangesOwnHistogramIsACopy(t *testing.T) {
	var c Reader
	file := func(name string) File { return fileOf(read(t, "testdata/skims/"+name+".root")) }
	for pair, want := range map[[2]string][]string{
		{"source-tree", "sums-of-runs"}: {"Runs"}, {"sums-squares", "sums-filled-on"}: {"cutflow"}, {"source-tree", "sums-own"}: nil, {"sums-squares", "sums-own"}: nil,
		{"nano-source", "cutflow-9"}: nil, {"nano-source", "nano-own"}: nil, {"nano-unit", "pt-1200"}: nil, {"nano-unit", "cutflow-1200"}: {"Runs"}, {"nano-whole", "pt-2500"}: {"Runs"},
	} {
		if got, err := c.Copies(t.Context(), file(pair[0]), file(pair[1])); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: %q, %v", pair, got, err)
		}
	}
}

func TestACopyOfAHistogramInAListIsToldFromARangesOwn(t *testing.T) {
	var c Reader
	file := func(name string) File { return fileOf(read(t, "testdata/skims/"+name+".root")) }
	for name, want := range map[string][]string{
		"lists-source": {"books/cutflow", "books/inner/map", "books/inner/sumw"}, "lists-own": nil, "sums-own": nil, "sums-filled-on": {"books/cutflow"},
	} {
		if got, err := c.Copies(t.Context(), file("lists-source"), file(name)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s has copied %q, %v", name, got, err)
		}
	}
}

func TestACopyOfASparseHistogram(t *testing.T) {
	var c Reader
	file := fileOf(read(t, "testdata/skims/sparse.root"))
	got, err := c.Copies(t.Context(), file, file)
	bugtest.Shows(t, err == nil && got == nil, "4816: it is not seen", got)
}
