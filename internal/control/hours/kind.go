package hours

import (
	"cmp"
	"strings"
)

// A Kind is what a row counts. The numbers are stored.
type Kind uint32

// The causes, whose rows are in seconds for a task and in core-seconds for a period.
const (
	Running Kind = iota + 1
	FairShare
	Link
	Origin
	Cache
	SiteLink
	CacheRoom
	Machine
	Reclaim
	Rerun
	Upload
	Scheduler
	Tail
	Held
	NoWork
	Unrecorded
)

// The other sums of a period.
const (
	busySeconds Kind = iota + 100 // with a job queued or running
	idleSeconds
	lentCores // core-seconds, by region; the rest are bytes, by region
	fetchedBytes
	coldBytes // of the whole grid
	linkBytes
	servedBytes
	siteCores // core-seconds, by site
	// What a site's machines are like changes slowly, so these are kept only by the hour. Each is times the seconds for which it was lent.
	shapePilots
	shapeCores
	shapeMemory
	shapeGPUs
	shapeReclaimable
	withheldCores // core-seconds, by site
	originBytes   // by origin
	cappedSeconds // this and the next four are an api.FetchWaits, by region
	originFetches
	originQueued
	otherFetches
	otherQueued
)

func (k Kind) isCause() bool { return k >= Running && k <= Unrecorded }

// words returns k's name in JSON, what it means, and the resource that is short, with @ for the place and ~ for an s if there are several.
func (k Kind) words() (name, text, resource, anyPlace string) {
	w := [...][4]string{
		Running:    {"running", "running", "the number of cores", ""},
		FairShare:  {"fair_share", "waiting for a turn in fair share, while other jobs had the cores", "the limit on one user's running jobs", ""},
		Link:       {"link", "waiting for data to cross a region's link", "the link~ into @", "the regions"},
		Origin:     {"origin", "waiting for an origin that was slow, down or recalling from tape", "@", "the origins"},
		Cache:      {"cache", "waiting for caches to serve data that they had", "the speed of the caches of @", "the regions"},
		SiteLink:   {"site_link", "waiting for data to cross a site's own link", "the link~ of @", "the sites"},
		CacheRoom:  {"cache_room", "waiting for room in the caches", "the size of the caches of @", "the regions"},
		Machine:    {"machine", "waiting for a machine that fits", "machines that fit the queued jobs", ""},
		Reclaim:    {"reclaim", "work that was lost with a reclaimed or silent machine", "reclaims at @", "the sites"},
		Rerun:      {"rerun", "work of attempts that failed, were stopped or lost a race", "failed or stopped attempts at @", "the sites"},
		Upload:     {"upload", "waiting for outputs to be uploaded", "uploads from @", "the regions"},
		Scheduler:  {"scheduler", "waiting for the scheduler, though a machine had room", "the scheduler's choices", ""},
		Tail:       {"tail", "cores with no job left to start, while the last ones ran", "the length of the last jobs", ""},
		Held:       {"held", "held, or waiting for other tasks", "", ""},
		NoWork:     {"no_work", "nothing was queued or running", "", ""},
		Unrecorded: {"unrecorded", "not recorded, as when no matchmaker led", "", ""},
	}[k]
	return w[0], w[1], w[2], w[3]
}

// resource names what was short, at one place or, with none, at several.
func (k Kind) resource(place string) string {
	_, _, text, anyPlace := k.words()
	plural := "s"
	if place != "" {
		plural = ""
		place = map[string]string{"the regions": "region ", "the sites": "site ", "the origins": "origin "}[anyPlace] + place
	}
	return strings.NewReplacer("@", cmp.Or(place, anyPlace), "~", plural).Replace(text)
}

// A key names a row.
type key struct {
	kind  Kind
	place string
}
