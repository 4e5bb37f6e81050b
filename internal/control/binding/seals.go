package binding

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// addSeals gives an attempt the key of its job's saves, and says which of the earlier ones must bear it: those that no pilot of release 0.8
// can have made. The log says which those are, so a cache gains nothing by taking a seal off.
func (b *Builder) addSeals(binding *api.Binding, p *queue.Piece, stock bool) {
	id := binding.GetId()
	own := func(run *queue.Run) bool { return run.GetAttempt().GetId().Key() == id.Key() }
	if b.Secret == nil || !stock && !slices.ContainsFunc(p.Earlier, func(run *queue.Run) bool { return own(run) && run.GetSeals() }) {
		return
	}
	job := fmt.Sprintf("saves of %d.%d, submitted at %d", id.GetTask(), id.GetJob(), p.Job.Task.Info.GetSubmittedMs())
	binding.SaveKey, _ = hkdf.Key(sha256.New, b.Secret, nil, job, sha256.Size) // fails only for a longer key
	for _, r := range slices.Concat(binding.GetResume(), binding.GetFork()) {
		if !slices.ContainsFunc(p.Earlier, func(run *queue.Run) bool {
			return run.GetAttempt().GetId().GetHandout() == r.GetHandout() && !run.GetSeals() && !run.GetAttempt().GetUsage().GetSeals()
		}) {
			r.SealedWith = binding.GetSaveKey()
		}
	}
}
