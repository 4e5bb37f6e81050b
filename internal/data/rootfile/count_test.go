package rootfile

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func countIn(t *testing.T, c *Reader, data []byte, tree string) (int64, error) {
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
	var c Reader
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
		if got, err := countIn(t, new(Reader), read(t, filepath.Join(dir, f.name)), f.tree); got != f.want || err != nil {
			t.Errorf("%s: got %d, %v", f.name, got, err)
		}
	}
}

func TestABadFileSaysWhatIsWrong(t *testing.T) {
	var c Reader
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
	var c Reader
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
	_, err := new(Reader).Count(t.Context(), 1000, "Events", func(io.Writer, int64, int64) error { return io.ErrClosedPipe })
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

// However the steps are cut into pieces and runs, the ranges follow one another and end with the file.
