package client

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// awaitingUpgrade holds back a request that a leader of release 0.4 would accept without a part of it.
// The grid answers FindPacks only once no matchmaker is that old.
func (s *connections) awaitingUpgrade(software api.SoftwareClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			if s.upgraded.Load() || !past04(req.Any()) {
				return next(ctx, req)
			}
			switch _, err := software.FindPacks(ctx, new(api.FindPacksRequest)); {
			case connect.CodeOf(err) == connect.CodeUnimplemented:
				return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("this must wait until every matchmaker has been upgraded"))
			case err != nil:
				return nil, err
			}
			s.upgraded.Store(true)
			return next(ctx, req)
		}
	}
}

func past04(request any) bool {
	switch r := request.(type) {
	case *api.IssueTokenRequest:
		return r.GetOnlyUser() != ""
	case *api.SubmitRequest:
		return specPast04(r.GetSpec())
	case *api.MergeRequest:
		return r.GetSkipFailed() > 0 || r.GetSkipFailedPercent() > 0 || r.GetSoftware() != "" || namesSites(r.GetNeeds())
	case *api.ControlRequest:
		return r.GetCancelled() || namesSites(r.GetNeeds())
	}
	return false
}

func specPast04(s *api.TaskSpec) bool {
	p := s.GetProgram()
	return len(s.GetAfter())+len(s.GetInputTasks()) > 0 || s.GetSkipFailed() > 0 || s.GetSkipFailedPercent() > 0 ||
		s.GetSoftware() != "" || s.GetHardTime() || p.GetEntries() != "" || p.GetDiscardFiles() || p.GetStayUp() ||
		namesSites(s.GetNeeds()) || slices.ContainsFunc(s.GetJobs(), func(j *api.JobSpec) bool { return namesSites(j.GetNeeds()) })
}

func namesSites(needs *api.Needs) bool {
	return slices.ContainsFunc(needs.GetTags(), func(tag string) bool { return api.TagSites(tag) != nil })
}
