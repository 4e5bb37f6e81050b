package retry

import "example.org/tess/api"

// PassesImage reports whether a racer has done more than the last image of its rival, which has ended in the same step, holds.
//
// Only their run times are known. One that resumed an image and stores its own is left in doubt unless its lead is beyond any
// difference of speed, since the job can be raced again from those. Any other would lose its work for good.
func PassesImage(racer, rival *api.Usage) bool {
	worked, saved := racer.GetWallS()-racer.GetStalledS(), rival.GetSavedS()-racer.GetResumedS()
	if racer.GetResumedS() > 0 && racer.GetDeclined() == "" {
		saved *= api.MostSlower
	}
	return rival.GetSavedS() > 0 && worked > saved
}
