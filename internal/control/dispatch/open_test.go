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

func TestARacerLeadsWithinAStep(t *testing.T) {
	leads := func(rivalsCPU float64) bool {
		racer := &attempt{task: &queue.Task{SaveEveryS: 10}, usage: &api.Usage{WallS: 100, CpuS: 100}}
		return racer.leads(&attempt{whenRaced: &api.Usage{WallS: 900, CpuS: 900}, usage: &api.Usage{WallS: 1000, CpuS: 900 + rivalsCPU}})
	}
	if !leads(20) {
		t.Fatal("it does not lead a rival that is starved")
	}
	if leads(100) {
		t.Fatal("its save would hide that of a rival which may be ahead")
	}
}
