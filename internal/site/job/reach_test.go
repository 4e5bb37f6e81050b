package job

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/sandbox"
)

type cutOff struct{ Checkpoints }

func (cutOff) Load(context.Context, string, *api.AttemptID, []*api.Resume, string) (*checkpoint.Loaded, error) {
	return nil, checkpoint.ErrOutOfReach
}

func mustBeGivenBack(t *testing.T, o outcome) {
	t.Helper()
	if o.GetCause() != api.Cause_CAUSE_OUT_OF_REACH || o.GetLostParts() != nil {
		t.Errorf("it reports %v", o.Report)
	}
}

func TestAJobWhoseSaveIsOutOfReachIsGivenBack(t *testing.T) {
	m := newMachine(t, func(_ *sandbox.Config, c *Config) { c.Checkpoints = cutOff{c.Checkpoints} })
	b := saving("echo afresh > out", 600)
	b.Id.Attempt, b.Resume = 2, []*api.Resume{{Attempt: 1}}
	mustBeGivenBack(t, m.run(b))
}

func TestAMergeWhosePartsAreOutOfReachIsGivenBack(t *testing.T) {
	j := newCutJob(t, "")
	j.finish(j.piece(0, 3), 0)
	j.finish(j.piece(3, 6), 0)
	j.runner.cfg.LoadPart = func(context.Context, *api.Binding, *api.Part, string, time.Time) (*parcel.Manifest, error) {
		return nil, checkpoint.ErrOutOfReach
	}
	mustBeGivenBack(t, j.merge())
}
