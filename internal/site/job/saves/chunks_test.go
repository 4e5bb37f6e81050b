package saves

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/outputs"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func onDisk(t testing.TB, name string, data []byte) outputs.File {
	stamp, err := local.Download(filepath.Join(t.TempDir(), name), func(w io.Writer) error { _, err := w.Write(data); return err })
	check(t, err)
	return outputs.File{Name: name, Executable: true, Stamp: stamp}
}

// sent takes a parcel as a pilot that resumes does.
func sent(t *testing.T, p *parcel.Parcel) map[string][]byte {
	dir, body := t.TempDir(), p.Open()
	root, err := os.OpenRoot(dir)
	check(t, err)
	defer root.Close()
	m, err := parcel.ReadManifest(body, p.Hash)
	check(t, err)
	check(t, m.Unpack(root, m.Files, func(int64) io.Reader { return body }))
	s, err := Read(m, dir)
	check(t, err)
	state := map[string][]byte{}
	for _, f := range s.State {
		r, err := f.Open()
		check(t, err)
		state[f.Name], err = io.ReadAll(r)
		check(t, errors.Join(err, r.Close()))
		if !f.Executable {
			t.Errorf("%s has lost its mode", f.Name)
		}
	}
	return state
}

func TestALargeStateCostsWhatHasChanged(t *testing.T) {
	text, noise := bytes.Repeat([]byte("event "), chunkBytes), parceltest.Noise("", 8*chunkBytes+5)
	memory := slices.Concat(text, make([]byte, 4*chunkBytes), noise)
	c, earlier := new(cutter), (*parcel.Manifest)(nil)
	for i, most := range []int64{9 * chunkBytes, chunkBytes + 4096, chunkBytes + 4096} {
		memory[len(memory)-i*chunkBytes-100]++
		s := &Save{Progress: Progress{State: []outputs.File{onDisk(t, "hole", make([]byte, 3*chunkBytes)), onDisk(t, "label", []byte("small")), onDisk(t, "memory", memory)}}}
		p, err := s.pack(earlier, c)
		check(t, err)
		if got := added(earlier, p.Manifest); got > most || s.Needs() != api.RuledTag {
			t.Errorf("save %d adds %d bytes, want at most %d, and needs %q", i, got, most, s.Needs())
		}
		if got := sent(t, p); len(got) != 3 || !bytes.Equal(got["memory"], memory) || string(got["label"]) != "small" || !bytes.Equal(got["hole"], make([]byte, 3*chunkBytes)) {
			t.Fatalf("save %d does not come back as it was", i)
		}
		earlier = p.Manifest
	}
}

func TestASaveThatRelease08CouldReadStaysInItsFormat(t *testing.T) {
	for name, c := range map[string]struct {
		size   int
		cutter *cutter
	}{"small": {chunkBytes, new(cutter)}, "under its leader": {4 * chunkBytes, nil}} {
		s := &Save{Progress: Progress{State: []outputs.File{onDisk(t, "state", make([]byte, c.size))}}}
		p, err := s.pack(nil, c.cutter)
		check(t, err)
		if _, whole := p.File("state/state"); !whole || !bytes.HasPrefix(p.Note, []byte(`{"version":3,`)) || s.Needs() != "" {
			t.Errorf("%s: the note is %s, and it needs %q", name, p.Note, s.Needs())
		}
	}
}

func TestChunksGrowToFitAParcel(t *testing.T) {
	members, cut, err := new(cutter).cut([]outputs.File{onDisk(t, "state", parceltest.Noise("", 9*chunkBytes))}, 4)
	if err != nil || len(members) != 3 || len(cut[0].Chunks) != 3 {
		t.Errorf("with room for 4 there are %d members: %v", len(members), err)
	}
}

func TestAChunkThatHasRottedIsNotSent(t *testing.T) {
	data, c := parceltest.Noise("", 4*chunkBytes), new(cutter)
	s := &Save{Progress: Progress{State: []outputs.File{onDisk(t, "state", data)}}}
	_, err := s.pack(nil, c)
	check(t, err)
	p, err := s.pack(nil, c) // which holds none in memory
	check(t, err)
	parceltest.Flip(t, filepath.Dir(s.State[0].Path), data)
	if _, err := io.ReadAll(p.Open()); !errors.Is(err, parcel.ErrSource) {
		t.Errorf("sending gave %v", err)
	}
	if _, err := s.pack(nil, c); !errors.Is(err, local.ErrDamaged) {
		t.Errorf("packing again gave %v", err)
	}
}

func BenchmarkCut(b *testing.B) {
	const size = 256 << 20
	s := &Save{Progress: Progress{State: []outputs.File{onDisk(b, "state", parceltest.Noise("", size))}}}
	for _, name := range []string{"first", "unchanged"} {
		b.Run(name, func(b *testing.B) {
			c := new(cutter)
			_, _ = s.pack(nil, c)
			b.SetBytes(size)
			for b.Loop() {
				if name == "first" {
					c.forget()
				}
				_, err := s.pack(nil, c)
				check(b, err)
			}
		})
	}
}
