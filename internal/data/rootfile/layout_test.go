package rootfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

func locateIn(t *testing.T, rd *Reader, data []byte, tree string, columns ...string) (Ranges, error) {
	located, err := rd.Locate(t.Context(), fileOf(data), []*api.Selection{api.NewSelection(tree, columns)})
	if err != nil {
		return nil, err
	}
	return located[0], nil
}

func TestWhatIsLocatedIsLearntAgain(t *testing.T) {
	var rd Reader
	for _, compression := range []string{"none", "zlib", "lzma", "lz4", "zstd"} {
		data := read(t, "testdata/"+compression+".root")
		for _, c := range []struct{ tree, given, want string }{
			{"Events", "x", "x"},
			{"Events", "absent [!y] [", "x"},
			{"deep/Runs", "*", "x"},
			{"Events", "/Note /Tuple /absent/x /deep/Runs/? x", "/Note /Tuple /deep/Runs/x x"},
			{"", "/deep/Runs", "/deep/Runs"},
		} {
			ranges, err := locateIn(t, &rd, data, c.tree, strings.Fields(c.given)...)
			if err != nil {
				t.Fatal(err)
			}
			got, err := rd.Learn(t.Context(), fileOf(data), ranges, true)
			if err != nil || got.GetTree() != c.tree || !slices.Equal(got.GetColumns(), strings.Fields(c.want)) {
				t.Errorf("%s: %v is learnt as %v, %v", compression, c, got, err)
			}
		}
	}
}

func TestASelectionThatMatchesNothingIsNotLocated(t *testing.T) {
	var rd Reader
	for _, given := range [][]string{{"Events", "y"}, {"Events", "y", "/Note"}, {"Columns", "y*"}, {"events", "x"}, {"Note", "x"}, {"deep", "x"}, {"", "/absent"}} {
		got, err := locateIn(t, &rd, read(t, "testdata/zlib.root"), given[0], given[1:]...)
		if _, bad := errors.AsType[BadFileError](err); !bad {
			t.Errorf("%q gives %v, %v", given, got, err)
		}
	}
}

func TestADamagedFileGivesRangesWithinItOrNone(t *testing.T) {
	var rd Reader
	good, random := read(t, "testdata/none.root"), rand.New(rand.NewPCG(3, 4))
	refused := 0
	for i := range 300 {
		data, tree := bytes.Clone(good), []string{"Events", "Columns", "deep/Runs"}[i%3]
		for range 20 {
			copy(data[4+random.IntN(len(data)-4):], []string{"\x7f\xff\xff\xff", "\xff", "\x00\x00"}[random.IntN(3)])
		}
		ranges, err := locateIn(t, &rd, data, tree, "*")
		_, learnErr := rd.Learn(t.Context(), fileOf(data), Ranges{{0, int64(len(data))}}, true)
		for _, err := range []error{err, learnErr} {
			if _, bad := errors.AsType[BadFileError](err); bad {
				refused++
			} else if err != nil {
				t.Fatal(err)
			}
		}
		if slices.ContainsFunc(ranges, func(r Range) bool { return r.Offset < 0 || r.End <= r.Offset || r.End > int64(len(data)) }) {
			t.Fatalf("a file of %d bytes has %v", len(data), ranges)
		}
	}
	if _, err := locateIn(t, &rd, good, "Events", "x"); err != nil || refused == 0 {
		t.Errorf("after %d refusals: %v", refused, err)
	}
}

func TestAFailedFetchIsNoReasonToStageAFileWhole(t *testing.T) {
	down := errors.New("the origin is down")
	_, err := new(Reader).Locate(t.Context(), File{1000, func(io.Writer, int64, int64) error { return down }}, []*api.Selection{{}})
	if _, bad := errors.AsType[BadFileError](err); bad || !errors.Is(err, down) {
		t.Error(err)
	}
}

func TestALongDescriptionIsFetchedInOnePiece(t *testing.T) {
	dir := os.Getenv("HEP_SAMPLES")
	if dir == "" {
		t.Skip("needs HEP_SAMPLES")
	}
	file, fetches := fileOf(read(t, filepath.Join(dir, "nanoAOD_2015_CMS_Open_Data_ttbar.root"))), 0
	counted := File{file.Size, func(w io.Writer, offset, length int64) error {
		fetches++
		return file.Fetch(w, offset, length)
	}}
	if _, err := new(Reader).Locate(t.Context(), counted, []*api.Selection{api.NewSelection("Events", []string{"Jet_*"})}); err != nil || fetches > 4 {
		t.Errorf("%d fetches, %v", fetches, err)
	}
}

func TestAFileThatTakesTooMuchTimeOrMemoryIsGivenUp(t *testing.T) {
	good := read(t, "testdata/zlib.root")
	huge := bytes.Clone(good)
	const lengthToClass = 4 + 4 + 2 + 2 + 4 + 4
	for rest := huge; ; {
		at := bytes.Index(rest, []byte("\x05TTree\x06Events"))
		if at < 0 {
			break
		}
		binary.BigEndian.PutUint32(rest[at-lengthToClass:], 1100<<20)
		rest = rest[at+1:]
	}
	// How a helper dies of that depends on the runtime, and on the race detector.
	if _, err := locateIn(t, &Reader{Memory: 1 << 30}, huge, "Events", "x"); !strings.Contains(fmt.Sprint(err), "reading it ended in") && !errors.Is(err, io.EOF) {
		t.Errorf("a record that claims more than the helper may have: %v", err)
	}
	_, err := locateIn(t, &Reader{Patience: time.Nanosecond}, good, "Events", "x")
	if _, bad := errors.AsType[BadFileError](err); !bad {
		t.Errorf("with no time: %v", err)
	}
}
