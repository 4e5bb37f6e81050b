package retry

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/spec"
)

// steerToSave tells the scheduler which machines can go on from the newest save that is known of.
// It may give up an image, since that class of machine may never be free.
func (p *Past) steerToSave(u *spec.Job) {
	for _, a := range slices.Backward(p.Own) {
		last := a.GetUsage()
		if last.GetSaves() == 0 || a.GetOutlived() {
			continue
		}
		if class, imaged := strings.CutPrefix(last.GetSaveNeeds(), api.ClassTag); imaged {
			u.Image, u.Saves, u.Done = class, true, last.GetSavedS()
		}
		return
	}
}
