package job

import (
	"slices"

	"example.org/tess/internal/site/job/earlier"
	"example.org/tess/internal/site/job/saves"
)

// mostSiteBytes bounds an attempt's notes of its site's files, which go in every save. That is some 20,000 names.
const mostSiteBytes = 128 << 10

// siteNotes is what an attempt has noted of those. See earlier.NoteSite.
type siteNotes struct {
	names map[string]bool
	bytes int
	given []saves.SiteFiles // to the runs that are finished
}

// takeSite returns the notes for a run that is finished.
func (r *reusing) takeSite() []saves.SiteFiles {
	defer func() { r.a.progress.Site = nil }()
	return r.site.fresh(r.a.progress.Site)
}

// fresh leaves out the notes that an earlier run has.
func (n *siteNotes) fresh(notes []saves.SiteFiles) []saves.SiteFiles {
	notes = earlier.Unlike(notes, n.given)
	n.given = append(n.given, notes...)
	return notes
}

// notesSystem reports whether the machine's own programs and libraries may decide what a step makes that is to be kept.
func (r *reusing) notesSystem() bool {
	return r.a.b.GetReuse().GetKeepSteps() && r.a.b.GetSoftware() == nil && !r.a.setup.hasImage()
}

// noteSite follows each run. If it cannot be said what the program has read of the site's, the job is not to be reused.
func (r *reusing) noteSite() {
	a, n := r.a, &r.site
	if a.progress.Unvetted = a.progress.Unvetted || !a.box.Traces() && a.box.ShowsSite(); a.progress.Unvetted {
		return
	}
	names, began, complete := a.box.SiteLookups()
	names = slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(names, func(name string) bool { return n.names[name] }))))
	if a.progress.Unvetted = !complete || len(names) > 0 && !a.b.GetReuse().GetKeepSteps(); a.progress.Unvetted || len(names) == 0 {
		return
	}
	note, err := unlessSilent(a.setup, "the site's folders", func() (saves.SiteFiles, error) { return earlier.NoteSite(names, began) }, nil)
	if n.bytes += len(note.Names) + len(note.Digest); err != nil || n.bytes > mostSiteBytes {
		a.progress.Unvetted = true
		return
	}
	a.progress.Site = slices.Concat(a.progress.Site, earlier.Unlike([]saves.SiteFiles{note}, a.progress.Site))
	if n.names == nil {
		n.names = map[string]bool{}
	}
	for _, name := range names {
		n.names[name] = true
	}
}

func (r *reusing) sameSite(noted []saves.SiteFiles) bool {
	same, _ := unlessSilent(r.a.setup, "the site's folders", func() (bool, error) { return earlier.SameSite(noted), nil }, nil)
	return same
}
