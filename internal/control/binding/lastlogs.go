package binding

import (
	"errors"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// LastLogs asks a pilot for the logs of those attempts, among some that it is to stop, whose jobs have been cancelled.
func (b *Builder) LastLogs(incarnation uint64, stopped []*api.AttemptID) (asked []*api.LastLogs, _ error) {
	for _, id := range stopped {
		v, err := b.view(id.GetTask())
		if errors.Is(err, record.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if state, err := v.State(id.GetJob()); err != nil {
			return nil, err
		} else if state != queue.Cancelled || id.GetJob() < v.Progress.GetArchived() {
			continue
		}
		job, err := v.Job(id.GetJob())
		if err != nil {
			return nil, err
		}
		if !job.History.GetRemoved() && slices.ContainsFunc(job.History.GetRuns(), func(r *queue.Run) bool {
			return r.GetAttempt().GetId().Key() == id.Key() && r.GetIncarnation() == incarnation && r.LacksLogs()
		}) {
			asked = append(asked, &api.LastLogs{Id: id, Capability: b.keys.Sign(auth.Store, &api.Claims{
				Role: api.Role_ROLE_CAPABILITY, WriteObject: api.LastLogsObject(id), Owner: v.Info.GetUser(), MaxBytes: b.roomForLogs(),
			})})
		}
	}
	return asked, nil
}

// roomForLogs bounds an object that has both logs and its own list.
func (b *Builder) roomForLogs() int64 {
	return 2*b.directory.GetLayout().GetSettings().GetMaxLogBytes() + 1<<20
}
