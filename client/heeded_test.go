package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

var errOldLeader = errors.New("no such call")

// oldLeader takes every request, as one of release 0.6 does whatever options it has.
type oldLeader struct {
	api.TasksClient
	api.DatasetsClient
	api.OutputsClient
}

func (oldLeader) ListDestinations(context.Context, *api.ListDestinationsRequest) (*api.ListDestinationsResponse, error) {
	return nil, errOldLeader
}

func (oldLeader) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	return &api.SubmitResponse{}, nil
}

func (oldLeader) Plan(context.Context, *api.PlanRequest) (*api.PlanResponse, error) {
	return &api.PlanResponse{}, nil
}

func (oldLeader) AddDataset(context.Context, *api.AddDatasetRequest) (*api.Dataset, error) {
	return &api.Dataset{}, nil
}

func TestAnOldLeaderIsAskedForNothingThatItWouldIgnore(t *testing.T) {
	ctx, c := t.Context(), &Client{Tasks: oldLeader{}, Datasets: oldLeader{}, Outputs: oldLeader{}}
	for i, spec := range []*api.TaskSpec{
		{Count: 2},
		{Priority: 7},
		{Reuse: true},
		{Keeping: &api.Keeping{KeepS: 60}},
		{With: []*api.SecondInput{{Name: "gains"}}},
		{Program: &api.Program{Sample: 0.1}},
		{Program: &api.Program{Command: []string{"{seed}"}}},
	} {
		_, planErr := c.Plan(ctx, Submission{Spec: spec})
		_, err := c.Submit(ctx, Submission{Spec: spec})
		if refused := i > 0; errors.Is(planErr, errOldLeader) != refused || errors.Is(err, errOldLeader) != refused {
			t.Errorf("%v: the plan gives %v, and the submission %v", spec, planErr, err)
		}
	}
	for i, adder := range []*Client{c, c.WithMeta(map[string]string{"xsec": "7"}), c.Expecting(4)} {
		if _, err := adder.AddDataset(ctx, "d", "folder"); errors.Is(err, errOldLeader) != (i > 0) {
			t.Errorf("dataset %d: %v", i, err)
		}
	}
	if _, err := c.AddProduction(ctx, "d", Production{Tasks: []uint64{1, 2}}); !errors.Is(err, errOldLeader) {
		t.Errorf("a dataset of two tasks: %v", err)
	}
}

// refusingGrid answers the call that only a leader of release 0.7 knows.
type refusingGrid struct {
	api.OutputsClient
	code connect.Code
}

func (g refusingGrid) ListDestinations(context.Context, *api.ListDestinationsRequest) (*api.ListDestinationsResponse, error) {
	return nil, connect.NewError(g.code, nil)
}

func TestNewKeysOfTheLayoutGoToALeaderWithNoStoresButNotToAnOldOne(t *testing.T) {
	send := func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return connect.NewResponse(new(api.ApplyResponse)), nil
	}
	for _, code := range []connect.Code{connect.CodeUnimplemented, connect.CodeUnavailable} {
		for i, settings := range []*api.Settings{{LeaseS: 9}, {KeepOutputsS: 2}, {Copies: 3}} {
			_, err := heeding(refusingGrid{code: code})(send)(t.Context(), connect.NewRequest(&api.ApplyRequest{Layout: &api.Layout{Settings: settings}}))
			if (err != nil) != (i > 0 && code == connect.CodeUnimplemented) {
				t.Errorf("%v, where the probe is %v: %v", settings, code, err)
			}
		}
	}
}
