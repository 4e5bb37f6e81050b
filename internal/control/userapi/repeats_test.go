package userapi_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/client"
)

func TestAKeyGivesItsFirstAnswerWhateverHasHappened(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	ctx, c := t.Context(), g.user("ada")
	file := func(name, text string) []client.File { return []client.File{{Name: name, Data: []byte(text)}} }
	spec := count(1, "sh", "p")
	spec.Program.Outputs = []string{"n"}
	submit := func() (proto.Message, error) {
		return c.Submit(ctx, client.Submission{Key: "a", Spec: spec, Send: file("p", "false")})
	}
	task := must(submit())(t).(*api.SubmitResponse).GetTask()
	_, _ = c.Wait(ctx, task, nil)
	follower := count(1, "true")
	follower.After = []uint64{task}
	merge := func(text string) (proto.Message, error) {
		return c.Merge(ctx, &api.MergeRequest{Key: "m", Task: task, Output: "n", Command: []string{"cp", "{parts}", "{output}"}}, file("q", text), "")
	}
	control := func(action string, send []client.File) func() (proto.Message, error) {
		return func() (proto.Message, error) {
			return c.Control(ctx, &api.ControlRequest{Key: action, Action: action, Task: task}, send)
		}
	}
	requests := []func() (proto.Message, error){
		submit,
		func() (proto.Message, error) { return c.Submit(ctx, client.Submission{Key: "b", Spec: follower}) },
		func() (proto.Message, error) { return merge("one") },
		control("release", nil),
		control("retry", file("p", "head -c 100000 /dev/zero > n")),
	}
	first := map[int]uint64{}
	repeat := func(when string) {
		t.Helper()
		for i, request := range requests {
			resp, err := request()
			var id uint64
			switch resp := resp.(type) {
			case *api.SubmitResponse:
				id = resp.GetTask()
			case *api.ControlResponse:
				id = resp.GetRetryTask()
			}
			if was, made := first[i]; err != nil || made && id != was {
				t.Errorf("%s, request %d gave task %d and then %d: %v", when, i, was, id, err)
			} else {
				first[i] = id
			}
		}
		if _, err := merge("another"); err == nil {
			t.Errorf("%s, the key took another merge", when)
		}
	}
	repeat("at first")
	for _, id := range []uint64{task, first[1], first[2]} {
		must(c.Wait(ctx, id, nil))(t)
	}
	repeat("after a retry")
	g.set(func(s *api.Settings) { s.OutputQuotaBytes = 1000 })
	repeat("over the quota")
	must(control("rm", nil)())(t)
	repeat("after rm")
}

func TestARetryOfARemovedTaskGivesItsFirstAnswer(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	task := g.Run("submit", "--require", "nowhere", "--", "true")
	g.Run("cancel", task)
	req := &api.ControlRequest{Key: "k", Action: "retry", Cancelled: true, Task: g.id(task)}
	first := must(g.Admin.Control(t.Context(), req, nil))(t)
	g.Run("cancel", task)
	g.Run("rm", task)
	if again := must(g.Admin.Control(t.Context(), req, nil))(t); !proto.Equal(first, again) {
		t.Errorf("it gave %v, and then %v", first, again)
	}
}
