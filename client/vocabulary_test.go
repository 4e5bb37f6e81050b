package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

type release struct {
	api.SoftwareClient
	answer error
}

func (r release) FindPacks(context.Context, *api.FindPacksRequest) (*api.FindPacksResponse, error) {
	return nil, r.answer
}

func TestALeaderOfRelease04GetsNothingThatItWouldIgnore(t *testing.T) {
	submit := func(s *api.TaskSpec) connect.AnyRequest { return connect.NewRequest(&api.SubmitRequest{Spec: s}) }
	site := &api.Needs{Tags: []string{api.SitesTag([]string{"s0"})}}
	for req, isNew := range map[connect.AnyRequest]bool{
		submit(&api.TaskSpec{Count: 2, Needs: &api.Needs{Tags: []string{"gpu"}}}): false,
		connect.NewRequest(&api.IssueTokenRequest{Name: "s0"}):                    false,
		connect.NewRequest(&api.IssueTokenRequest{OnlyUser: "alice"}):             true,
		connect.NewRequest(&api.MergeRequest{SkipFailed: 1}):                      true,
		connect.NewRequest(&api.ControlRequest{Cancelled: true}):                  true,
		submit(&api.TaskSpec{SkipFailed: 1}):                                      true,
		submit(&api.TaskSpec{After: []uint64{1}}):                                 true,
		submit(&api.TaskSpec{Program: &api.Program{StayUp: true}}):                true,
		submit(&api.TaskSpec{Jobs: []*api.JobSpec{{Needs: site}}}):                true,
	} {
		for _, answer := range []error{nil, connect.NewWireError(connect.CodeUnimplemented, errors.New("404"))} {
			sent := false
			_, err := new(connections).awaitingUpgrade(release{answer: answer})(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				sent = true
				return connect.NewResponse(new(api.SubmitResponse)), nil
			})(t.Context(), req)
			if sent == (isNew && answer != nil) || !sent && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("%v, to a grid that says %v: sent: %v, %v", req.Any(), answer, sent, err)
			}
		}
	}
}
