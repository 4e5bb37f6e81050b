package rootfile

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// FuzzReaders demands of any bytes an answer that a message can carry, or an error that blames the file in such words.
func FuzzReaders(f *testing.F) {
	good := read(f, "testdata/none.root")
	f.Add(good)
	f.Add(read(f, "testdata/zstd.root"))
	f.Add(read(f, "testdata/groups.parquet"))
	f.Add(read(f, "testdata/skims/rows-with-total.parquet"))
	for _, name := range []string{"Events", "Note", "deep", "Runs", "Columns", "TTree", "\x01x"} {
		f.Add(bytes.ReplaceAll(good, []byte(name), []byte(name[:len(name)-1]+"\xe9")))
	}
	rd := Reader{Memory: 256 << 20}
	f.Fuzz(func(t *testing.T, data []byte) {
		check := func(_ any, err error) {
			t.Helper()
			if _, bad := errors.AsType[BadFileError](err); err != nil && (!bad || !utf8.ValidString(err.Error())) {
				t.Errorf("the error is %q", err)
			}
		}
		all := Ranges{{0, int64(len(data))}}
		learnt, err := rd.Learn(t.Context(), fileOf(data), all, true)
		check(learnt, err)
		if _, err := proto.Marshal(&api.Lesson{Columns: learnt}); err != nil {
			t.Errorf("%v: %v", learnt, err)
		}
		check(rd.Chunks(t.Context(), fileOf(data), all))
		for _, tree := range []string{"Events", "Columns", "deep/Runs"} {
			check(countIn(t, &rd, data, tree))
			check(rd.View(t.Context(), fileOf(data), tree, []string{AllMetadata}))
			_, err := rd.View(t.Context(), fileOf(data), tree, nil)
			if key, total := errors.AsType[MetadataError](err); !total || !utf8.ValidString(string(key)) {
				check(nil, err)
			}
			check(rd.Befriend(t.Context(), fileOf(data), fileOf(data), tree, ByOrigin))
			ranges, err := locateIn(t, &rd, data, tree, "*")
			if check(ranges, err); slices.ContainsFunc(ranges, func(r Range) bool { return !all.Cover(r) }) {
				t.Errorf("a file of %d bytes has %v", len(data), ranges)
			}
		}
	})
}

func TestAColumnWhoseNameIsNotUTF8IsLearntAsAPattern(t *testing.T) {
	var rd Reader
	data := bytes.ReplaceAll(read(t, "testdata/none.root"), []byte("\x01x"), []byte("\x01\xe9"))
	wanted, _ := locateIn(t, &rd, data, "Events", "*")
	learnt, _ := rd.Learn(t.Context(), fileOf(data), wanted, true)
	got, err := locateIn(t, &rd, data, "Events", learnt.GetColumns()...)
	if err != nil || !slices.Equal(got, wanted) || !slices.Equal(learnt.GetColumns(), []string{"*"}) {
		t.Errorf("%q gives %v, want %v: %v", learnt.GetColumns(), got, wanted, err)
	}
}
