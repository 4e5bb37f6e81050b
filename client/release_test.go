package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

type gridOfSomeAge struct{ *api.PathKey }

func (g gridOfSomeAge) GetPathKey(context.Context, *api.GetPathKeyRequest) (*api.PathKey, error) {
	return g.PathKey, nil
}

func TestATaskThatNeedsAVerdictIsNotSentToAGridThatWouldDropIt(t *testing.T) {
	grid, sent := gridOfSomeAge{&api.PathKey{Upgraded: true}}, 0
	call := new(connections).refusingOldGrids(grid)(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		sent++
		return connect.NewResponse(new(api.SubmitResponse)), nil
	})
	submit := func(needsVerdict bool) error {
		_, err := call(t.Context(), connect.NewRequest(&api.SubmitRequest{Spec: &api.TaskSpec{NeedsVerdict: needsVerdict}}))
		return err
	}
	if err := submit(false); err != nil || sent != 1 {
		t.Fatalf("a plain task was sent %d times: %v", sent, err)
	}
	if err := submit(true); !errors.Is(err, errNoVerdicts) || sent != 1 {
		t.Fatalf("before the upgrade, %d tasks were sent in all: %v", sent, err)
	}
	grid.KeepsVerdicts = true
	if err := submit(true); err != nil || sent != 2 {
		t.Errorf("after the upgrade, %d tasks were sent in all: %v", sent, err)
	}
}
