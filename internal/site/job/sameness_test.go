package job

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/saves"
)

func TestAProgramThatStaysUpServesOnlyWhatWouldStartItAlike(t *testing.T) {
	m := newMachine(t)
	b := staying(m, `: ${scale:=$(cat "$2")}; echo $n $scale $3 >out`)
	b.Inputs, b.Args, b.Withheld = b.Inputs[:1], []string{"{calib}", "{slices}"}, []string{api.TaskVariable, api.JobVariable}
	calibrate := func(scale string) {
		b.With = []*api.NamedInputs{{Name: "calib", Inputs: []*api.Input{m.input("scale", scale)}}}
	}
	calibrate("100")
	m.run(b).gives(map[string]string{"out": "1 100 1\n"})
	b.Id.Job, b.Inputs = 4, []*api.Input{m.input("other", "")}
	m.run(b).gives(map[string]string{"out": "2 100 1\n"})
	b.Id.Task++
	m.run(b).gives(map[string]string{"out": "1 100 1\n"})
	calibrate("105") // after a restore, another task may have the same number
	m.run(b).gives(map[string]string{"out": "1 105 1\n"})
	b.Program.Slices = 2
	m.run(b).gives(map[string]string{"out": "1 105 2\n2 105 2\n"})
}

func TestWorkThatGoesOnFromAnOldPilotsSaveIsNotVetted(t *testing.T) {
	m := newMachine(t)
	b := shell("echo $1", "{slice}")
	b.Program.Slices = 2
	if !m.run(b).GetUsage().GetVetted() {
		t.Error("a fresh job is not vetted")
	}
	b.Id.Attempt, b.Resume = 2, []*api.Resume{{Attempt: 1}}
	for _, old := range []bool{true, false} {
		p, err := (&saves.Save{Progress: saves.Progress{Done: []saves.Finished{{End: 1}}}}).Parcel(nil)
		if old {
			p, err = parcel.New(nil, []byte(`{"version":3,"steps":1,"runs":[{"end":1}]}`))
		}
		must(t, err)
		must(t, m.Save(t.Context(), "", &api.AttemptID{Attempt: 1}, 1, p))
		o := m.run(b)
		if o.gives(map[string]string{"stdout": "1\n"}); o.GetUsage().GetVetted() == old {
			t.Errorf("the save is an old pilot's: %t, and the job is vetted: %[1]t", old)
		}
	}
}
