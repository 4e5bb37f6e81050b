package userapi_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
)

func TestALateCopyOfARefusedRequestIsRefused(t *testing.T) {
	g := start(t, func(*api.Settings) {})
	c, ctx := g.Admin, t.Context()
	task := must(c.Submit(ctx, client.Submission{Spec: parked(count(1, "true"))}))(t).GetTask()
	requests := map[string]func(key string) error{
		"rm": func(key string) error {
			_, err := c.Tasks.Control(ctx, &api.ControlRequest{Action: "rm", Task: task, Key: key})
			return err
		},
		"dataset rm": func(key string) error {
			_, err := c.Datasets.RemoveDataset(ctx, &api.RemoveDatasetRequest{Name: "later", Key: key})
			return err
		},
	}
	first := map[string]error{}
	for name, request := range requests {
		first[name] = request("k")
	}
	must(c.Tasks.Control(ctx, &api.ControlRequest{Action: "cancel", Task: task}))(t)
	must(c.Datasets.AddDataset(ctx, &api.AddDatasetRequest{Name: "later", Key: "add", Files: []*api.File{{Path: "a.root", Size: 10}}}))(t)
	for name, request := range requests {
		if late := request("k"); first[name] == nil || late == nil || connect.CodeOf(late) != connect.CodeOf(first[name]) || !strings.HasPrefix(late.Error(), first[name].Error()) {
			t.Errorf("%s gave %v, and its late copy %v", name, first[name], late)
		}
		if err := request("another"); err != nil {
			t.Errorf("%s under another key: %v", name, err)
		}
	}
}

func TestARefusedSubmissionMayBeMadeAgainUnderItsKey(t *testing.T) {
	g := start(t, func(*api.Settings) {})
	submit := func() error {
		spec := parked(count(0, "true"))
		spec.Datasets = []string{"later"}
		_, err := g.Admin.Submit(t.Context(), client.Submission{Spec: spec, Key: "k"})
		return err
	}
	if err := submit(); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("with no dataset: %v", err)
	}
	must(g.Admin.Datasets.AddDataset(t.Context(), &api.AddDatasetRequest{Name: "later", Key: "add", Files: []*api.File{{Path: "a.root", Size: 10}}}))(t)
	if err := submit(); err != nil {
		t.Errorf("with the dataset: %v", err)
	}
}
