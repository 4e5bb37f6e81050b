package checkpoint

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/waittest"
)

// saveNoted saves a state that is its own note.
func (r *region) saveNoted(id *api.AttemptID, note string) *parcel.Parcel {
	state := parcel.Source{Name: "state", Open: func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(note)), nil }}
	p, err := parcel.New([]parcel.Source{state}, []byte(note))
	r.check(err)
	r.check(r.answered(func() error { return r.client.Save(r.t.Context(), r.capability(id), id, 1, p) }))
	return p
}

func (r *region) expectNote(want string, resume ...*api.Resume) {
	r.t.Helper()
	next, dir := attempt(0, 9), r.t.TempDir()
	_, err := r.client.Load(r.t.Context(), r.capability(next), next, resume, dir)
	if got, _ := os.ReadFile(dir + "/state"); string(got) != want {
		r.t.Errorf("it resumed from %s, want %s: %v", got, want, err)
	}
}

func ran(ns int) string { return fmt.Sprintf(`{"ran_ns":%d}`, ns) }

func TestAJobResumesFromTheFurthestSaveWhateverWasToldOfIt(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	var resume []*api.Resume
	save := func(random uint64, note string) string {
		id := api.NewHandout(attempt(0, 1), random)
		resume = append(resume, &api.Resume{Attempt: id.GetAttempt(), Handout: id.GetHandout(), Caches: r.all()})
		return r.caches["cache-0"].path(id, 1, r.saveNoted(id, note))
	}
	save(1, ran(10))
	save(2, ran(109))
	save(3, ran(50))
	r.expectNote(ran(109), resume...)
	const onAFastMachine = `{"ran_ns":30,"steps":1,"runs":[{"end":4,"ran_ns":25}]}`
	file := save(4, onAFastMachine)
	r.expectNote(onAFastMachine, resume...)
	info, err := os.Stat(file)
	r.check(err)
	r.check(os.Truncate(file, info.Size()-1))
	r.expectNote(ran(109), resume...)
}

func TestAnEarlierAttemptsSaveCountsIfItIsFurther(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.saveNoted(attempt(0, 1), ran(100))
	r.saveNoted(attempt(0, 2), ran(10))
	first, second := &api.Resume{Attempt: 1, Serial: 1, SavedS: 100}, &api.Resume{Attempt: 2, Serial: 1, SavedS: 10, Caches: r.all()}
	r.expectNote(ran(100), second, first)
	second.Oldest = 2 // a restore has dropped the first
	r.expectNote(ran(10), second, first)
}

func TestARacersSaveAndItsRivalsHideEachOtherOnlyByTheirSteps(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	own := &api.Resume{Attempt: 1, Caches: r.all()}
	fork := &api.Resume{Attempt: 3, Caches: r.all(), ForkCapability: r.capability(attempt(0, 9).Forked())}
	r.saveNoted(attempt(0, 2).Forked(), ran(100))
	r.expectNote(ran(100), own, fork)
	r.saveNoted(attempt(0, 1), ran(10))
	r.expectNote(ran(10), own, fork)
	r.expectNote(ran(100), fork, own)
	const aStepMore = `{"ran_ns":5,"steps":1}`
	r.saveNoted(attempt(0, 3).Forked(), aStepMore)
	r.expectNote(aStepMore, own, fork)
}

func TestAnAttemptThatRanOnCountsByWhatItSaved(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	const sound, starved = `{"ran_ns":80,"cpu_ns":78}`, `{"ran_ns":100,"cpu_ns":20}`
	for i, notes := range [][2]string{{ran(100), ran(10)}, {ran(10), ran(100)}, {starved, sound}, {sound, starved}} {
		first := uint32(2*i + 1)
		r.saveNoted(attempt(0, first), notes[0])
		r.saveNoted(attempt(0, first+1), notes[1])
		r.expectNote([]string{ran(100), sound}[i/2], &api.Resume{Attempt: first + 1, Serial: 1, SavedS: 10, Caches: r.all()}, &api.Resume{Attempt: first, RanOn: true})
	}
}

func TestAHandoutsSavesAreCopiedOutOfTheirRegion(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 1), api.NewHandout(attempt(0, 1), 1)
	r.startStore("store", 1000*limit)
	next, noCaches := attempt(0, 9), []*api.Resume{{Attempt: id.GetAttempt(), Handout: id.GetHandout()}}
	waittest.Until(t, "the store has it", func() bool {
		r.saveNoted(id, ran(10))
		_, err := r.client.Load(t.Context(), r.capability(next), next, noCaches, t.TempDir())
		return err == nil
	})
}

func TestALeadThatASlowerMachineWouldExplainHidesNoSave(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.saveNoted(attempt(0, 1), ran(100e9))
	r.saveNoted(attempt(0, 2), ran(60e9))
	for doubtS, want := range map[float64]int{30: 100e9, 180: 60e9} {
		r.expectNote(ran(want), &api.Resume{Attempt: 2, Caches: r.all()}, &api.Resume{Attempt: 1, RanOn: true, DoubtS: doubtS})
	}
}
