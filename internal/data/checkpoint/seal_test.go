package checkpoint

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/liveness"
)

func noted(t testing.TB, files parceltest.Files) *parcel.Parcel {
	p, err := files.Parcel(t).WithNote([]byte(`{"version":3,"steps":1}`))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestACacheCannotHandAJobAFalseSave(t *testing.T) {
	key, true1, false2 := []byte("the job's"), parceltest.Files{"out": []byte("true")}, parceltest.Files{"out": []byte("false")}
	seal := func(key []byte, id *api.AttemptID, files parceltest.Files) *parcel.Parcel {
		p, err := Seal(key, id, noted(t, files))
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	id := attempt(0, 2)
	moved, _ := false2.Parcel(t).WithNote(seal(key, id, true1).Note)
	for name, forged := range map[string]*parcel.Parcel{
		"without a seal":          noted(t, false2),
		"without a note":          false2.Parcel(t),
		"under another key":       seal([]byte("a guess"), id, false2),
		"with a true save's seal": moved,
		"of another job":          seal(key, attempt(1, 2), false2),
		"of another piece":        seal(key, &api.AttemptID{Task: 1, Piece: 3, Attempt: 2}, false2),
		"of a dropped attempt":    seal(key, attempt(0, 1), false2),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRegion(t, 2)
			for i, p := range []*parcel.Parcel{seal(key, id, true1), forged} {
				req := liveness.Request{Address: r.keeper(0, i).Address, Path: Version{2, uint64(i + 1), p.Hash}.path(id) + "?", Token: r.capability(id)}
				r.check(r.answered(func() error { _, err := r.client.send(t.Context(), r.client.caches, req, p); return err }))
			}
			dir, resume := t.TempDir(), []*api.Resume{{Attempt: 2, Caches: r.all(), SealedWith: key}}
			loaded, err := r.client.Load(t.Context(), r.capability(id), attempt(0, 3), resume, dir)
			r.check(err)
			true1.MustBeIn(t, dir)
			if ExtentOf(loaded.Manifest).Next != 1 {
				t.Errorf("the sealed note cannot be read: %s", loaded.Note)
			}
			resume[0].SealedWith = nil // as if a pilot of release 0.8 had run it
			_, err = r.client.Load(t.Context(), r.capability(id), attempt(0, 3), resume, dir)
			r.check(err)
			false2.MustBeIn(t, dir)
		})
	}
}

func TestACacheCannotHandAMergeAFalsePart(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 1), attempt(0, 1)
	logged, forged := parceltest.Files{"out": []byte("true")}.Parcel(t), parceltest.Files{"out": []byte("false")}.Parcel(t)
	body := forged.Open()
	m, err := parcel.ReadManifest(body, forged.Hash)
	r.check(err)
	r.check(r.keeper(0, 0).server.parts.put(jobOf(id), Version{Attempt: 1, Hash: logged.Hash}, m, body, time.Time{}))
	if _, err := r.client.LoadPart(t.Context(), r.capability(id), id, &api.Part{Attempt: 1, Hash: logged.Hash[:]}, r.all(), t.TempDir(), time.Now()); !errors.Is(err, ErrLost) {
		t.Errorf("a false part gave %v", err)
	}
}

func BenchmarkSeal(b *testing.B) {
	files := parceltest.Files{}
	for i := range 40 {
		files[fmt.Sprint("steps/", i)] = []byte{byte(i)}
	}
	p := noted(b, files)
	for b.Loop() {
		if _, err := Seal([]byte("key"), attempt(0, 1), p); err != nil {
			b.Fatal(err)
		}
	}
}
