package userapi

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// maxVerdicts bounds those in a lineage, which is logged in one command.
const maxVerdicts = 200

// Judge implements api.TasksHandler.
func (svc *Service) Judge(ctx context.Context, v *api.Verdict) (*api.TaskStatus, error) {
	if !slices.Contains([]string{api.VerdictPending, api.VerdictDue, api.VerdictLapsed, api.VerdictPassed, api.VerdictRefused, api.VerdictWaived}, v.GetState()) {
		return nil, invalid("%.40q is not a verdict: use pending, due, lapsed, passed, refused or waived", v.GetState())
	}
	if longest := 64 << 10; len(v.GetReason()) > longest {
		return nil, invalid("a verdict's reason has at most %d bytes", longest)
	}
	read := func(r pebble.Reader) (*api.TaskStatus, error) { return readStatus(ctx, r, v.GetTask()) }
	var needsOne bool
	s, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.TaskStatus, error) {
		s, err := read(r)
		if err != nil {
			return nil, err
		}
		p, err := queue.ReadProgress(r, v.GetTask())
		needsOne = p.GetVerdict() != nil
		return s, err
	})
	switch {
	case err != nil:
		return nil, err
	case !frontend.MayControl(auth.Caller(ctx), s.GetUser()):
		return nil, record.Refuse(record.ErrDenied, "task %d is another user's", v.GetTask())
	case !needsOne: // so that none is logged before every member knows the command
		return nil, record.Refuse(record.ErrTooEarly, "task %d needs no verdict", v.GetTask())
	}
	if _, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Judge{Judge: v}}); err != nil {
		return nil, err
	}
	return frontend.Read(ctx, svc.front, read)
}

// readVerdict notes that of a task, or of the one that it retries.
func (l *lineageReader) readVerdict(v *queue.View) (err error) {
	task, p := v.ID, v.Progress
	if original := p.GetRetryOf(); original != 0 {
		task = original
		p, err = queue.ReadProgress(l.r, original)
	}
	if err != nil || p.GetVerdict() == nil {
		return err
	}
	s, err := queue.OwnStatus(l.r, task, p)
	l.noteVerdicts(s.GetVerdict())
	return err
}

func (l *lineageReader) noteVerdicts(all ...*api.Verdict) {
	for _, v := range all {
		noted := l.lineage.GetVerdicts()
		isKnown := slices.ContainsFunc(noted, func(old *api.Verdict) bool { return old.GetTask() == v.GetTask() })
		if v.Describe() != "" && !isKnown && len(noted) < maxVerdicts {
			l.lineage.Verdicts = append(noted, v)
		}
	}
}
