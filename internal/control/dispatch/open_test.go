package dispatch

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

func TestWhyDoesNotBlameTheInputsOfAJobThatHasNone(t *testing.T) {
	s, _ := schedule.New(schedule.Config{Lease: 1, HalfLife: 1}, nil)
	loadingItsSave := &attempt{pilot: &pilot{site: &site{}}, phase: api.Held_PHASE_FETCHING, stalled: true, loadsSave: true}
	why := (&reconciler{stocks: s.Stocks(), health: &health.Grid{}}).whyRunning(loadingItsSave)
	if strings.Contains(why, "inputs") || !strings.Contains(why, "save") {
		t.Error(why)
	}
}

func TestWhyDoesNotBlameTheInputsWhileSoftwareIsUnpacked(t *testing.T) {
	s, _ := schedule.New(schedule.Config{Lease: 1, HalfLife: 1}, nil)
	unpacking := &attempt{pilot: &pilot{site: &site{}}, phase: api.Held_PHASE_FETCHING, stalled: true, unpacks: true}
	why := (&reconciler{stocks: s.Stocks(), health: &health.Grid{}}).whyRunning(unpacking)
	if strings.Contains(why, "inputs") || !strings.Contains(why, "software") {
		t.Error(why)
	}
}

func TestWhyDoesNotBlameRequireForPilotsThatAreOnlyTooOld(t *testing.T) {
	for tag, want := range map[string]bool{api.RuledTag: false, "gpu": true} {
		if what, help := lackTags([]string{tag}); strings.Contains(help, "--require") != want {
			t.Errorf("for %s: %s: %s", tag, what, help)
		}
	}
}

func TestARacerLeadsWithinAStep(t *testing.T) {
	leads := func(rivalsCPU float64) bool {
		racer := &attempt{task: &queue.Task{SaveEveryS: 10}, usage: &api.Usage{WallS: 100, CpuS: 100}}
		return racer.leads(&attempt{task: racer.task, whenRaced: &api.Usage{WallS: 900, CpuS: 900}, usage: &api.Usage{WallS: 1000, CpuS: 900 + rivalsCPU}})
	}
	if !leads(20) {
		t.Fatal("it does not lead a rival that is starved")
	}
	if leads(100) {
		t.Fatal("its save would hide that of a rival which may be ahead")
	}
}

// The program uses next to no processor, so only the saves can tell.
func TestARacerLeadsARivalThatHasStoppedSaving(t *testing.T) {
	for name, c := range map[string]struct {
		words   []*api.Usage // of the rival
		report  *api.Usage
		resumed float64
		leads   bool
	}{
		"it has":                    {words: []*api.Usage{{WallS: 40, SavedS: 36}, {WallS: 61, SavedS: 36}}, resumed: 36, leads: true},
		"its next is not due":       {words: []*api.Usage{{WallS: 40, SavedS: 36}, {WallS: 59, SavedS: 36}}, resumed: 36},
		"this leader is new":        {words: []*api.Usage{{WallS: 900, SavedS: 36}}, resumed: 36},
		"it saved once more":        {words: []*api.Usage{{WallS: 60, SavedS: 55}, {WallS: 99, SavedS: 55}}, resumed: 36},
		"it saved as it left":       {words: []*api.Usage{{WallS: 40, SavedS: 36}, {WallS: 61, SavedS: 36}}, report: &api.Usage{WallS: 62, SavedS: 55}, resumed: 36},
		"the racer missed its save": {words: []*api.Usage{{WallS: 40, SavedS: 36}, {WallS: 61, SavedS: 36}}},
	} {
		task := &queue.Task{Checkpoints: true, SaveEveryS: 20}
		rival, racer := &attempt{task: task}, &attempt{task: task, usage: &api.Usage{WallS: 45, ResumedS: c.resumed}}
		for _, word := range c.words {
			rival.hearSave(rival.usage, word)
			rival.usage = word
		}
		if rival.hearSave(rival.usage, c.report); racer.leads(rival) != c.leads {
			t.Errorf("%s: want %v", name, c.leads)
		}
	}
}
