package rootfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func fileOf(data []byte) File {
	return File{int64(len(data)), func(w io.Writer, offset, length int64) error {
		_, err := w.Write(data[offset : offset+length])
		return err
	}}
}

func skim(t *testing.T, name string) File { return fileOf(read(t, "testdata/skims/"+name+".root")) }

func TestAViewHidesAllButTheTreeAndWhatIsNamed(t *testing.T) {
	var rd Reader
	for _, c := range []struct{ file, tree, named, want string }{
		{"folders", "Events", "", "meta/deep/cutflow note sumw"},
		{"folders", "/Events;1", "meta no[", "note sumw"},
		{"folders", "Events", "/meta/*/cut* s?mw", "note"},
		{"folders", "Events", "*", ""},
		{"source-rntuple", "Runs", "", "Events"},
		{"friend-sound", "nominal", "", ""},
	} {
		v, err := rd.View(t.Context(), skim(t, c.file), c.tree, strings.Fields(c.named))
		var got []string
		if v != nil {
			got = slices.Sorted(slices.Values(v.Hidden))
		}
		if strings.Join(got, " ") != c.want || err != nil {
			t.Errorf("%+v hides %q: %v", c, got, err)
		}
	}
}

// A file that has grown past 2 GiB keeps the narrow records that it began with.
func TestAViewOfALargeFileLeadsToItsTreeAndItsTraps(t *testing.T) {
	var rd Reader
	data := read(t, "testdata/skims/folders.root")
	wide := slices.Concat(data[:4], []byte{0, 0x10, 0x3B, 0x80}, data[8:12], make([]byte, 4), data[12:16], make([]byte, 4), data[16:33], make([]byte, 4), data[33:88])
	copy(data, wide[:len(wide)-30])
	large := File{3 << 30, func(w io.Writer, offset, length int64) error {
		part := make([]byte, length)
		copy(part, data[min(offset, int64(len(data))):])
		_, err := w.Write(part)
		return err
	}}
	v, err := rd.View(t.Context(), large, "Events", nil)
	if err != nil {
		t.Fatal(err)
	}
	var trapped []string
	fetch := func(w io.Writer, offset, length int64) error {
		trapped = append(trapped, v.At(offset)...)
		return v.Copy(w, offset, length, large.Fetch)
	}
	if n, err := rd.Count(t.Context(), v.Size(), "Events", fetch); n != 100 || err != nil || trapped != nil {
		t.Errorf("it has %d entries, and %q were read: %v", n, trapped, err)
	}
	w := &viewer{read: section(readerOf(fetch), v.Size()), size: v.Size(), tree: "Events", hidden: map[string][]*rawKey{}, patterns: []string{"sumw", "xsec"}}
	w.walk(topFolder(w.read(0, headerSize)), "", false)
	for name, cycles := range map[string]int{"note": 2, "meta/deep/cutflow": 1} {
		if keys := w.hidden[name]; len(keys) != cycles || slices.ContainsFunc(keys, func(k *rawKey) bool { return !slices.Equal(v.At(k.Seek), []string{name}) }) {
			t.Errorf("%s has the keys %+v", name, keys)
		}
	}
}

type readerOf Fetch

func (f readerOf) ReadAt(p []byte, offset int64) (int, error) {
	return len(p), f(bytes.NewBuffer(p[:0]), offset, int64(len(p)))
}

func TestAViewIsTheSameHoweverItIsRead(t *testing.T) {
	file := skim(t, "folders")
	v, err := new(Reader).View(t.Context(), file, "Events", nil)
	if err != nil {
		t.Fatal(err)
	}
	part := func(offset, length int64) []byte {
		var b bytes.Buffer
		if err := v.Copy(&b, offset, length, file.Fetch); err != nil {
			t.Fatal(err)
		}
		return b.Bytes()
	}
	whole, random := part(0, v.Filled()+2000), rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		offset, length := random.Int64N(v.Filled()+1000), random.Int64N(1000)
		if !bytes.Equal(part(offset, length), whole[offset:offset+length]) {
			t.Fatalf("%d bytes from %d differ", length, offset)
		}
	}
}

func TestAFileThatOnlyROOTReadsIsNotCalledDamaged(t *testing.T) {
	for name, want := range map[string]string{"unclosed": "never closed", "old-compression": "oldest compression"} {
		f := skim(t, name)
		if _, err := new(Reader).Count(t.Context(), f.Size, "Events", f.Fetch); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "damaged") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
