package retry

import "slices"

// SaveNeeds is the tag without which a machine cannot go on from the newest save that is known of, if any.
func (p *Past) SaveNeeds() string {
	for _, a := range slices.Backward(p.Own) {
		if u := a.GetUsage(); u.GetSaves() > 0 && !a.GetOutlived() {
			return u.GetSaveNeeds()
		}
	}
	return ""
}
