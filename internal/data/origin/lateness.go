package origin

import (
	"time"

	"example.org/tess/internal/data/content"
)

// crawl is the rate below which a range is taken to be held up, in bytes a second.
const crawl = 1 << 20

// A lateness tells a cache when the archive holds up its range, by hanging or by crawling, so that it gives its link to other files.
// Waits for the archive spend an allowance, and bytes earn it back. Waits for the link or for the cache do not count.
type lateness struct {
	out        *content.Sender
	most, left time.Duration
}

func newLateness(allowance time.Duration, out *content.Sender) *lateness {
	return &lateness{out: out, most: allowance, left: allowance}
}

// wait is called before each call to the archive, and came after it.
func (l *lateness) wait() (came func(bytes int)) {
	began, timer := time.Now(), time.AfterFunc(l.left, func() { l.out.Stalled(true) })
	return func(bytes int) {
		timer.Stop()
		l.left = min(l.left-time.Since(began)+time.Duration(bytes)*time.Second/crawl, l.most)
	}
}
