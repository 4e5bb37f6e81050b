package trace

import (
	"strings"
	"time"
)

// A reader that leaves while it is being fed has had enough, as head has. Only one that was kept waiting may have met a deadline.

// steadyFeed is the longest time between two writes that keeps no reader waiting.
const steadyFeed = 50 * time.Millisecond

// A feed is a thread's last write.
type feed struct {
	pipe   string // if it is known to have been to one
	at     time.Time
	steady bool // it is the thread's last call, and came just after another to that pipe
}

func (f *feed) note(pipe string, now time.Time) {
	*f = feed{pipe, now, pipe != "" && pipe == f.pipe && now.Sub(f.at) < steadyFeed}
}

// standard names the file in a call's first argument, if that is standard input, output or error.
func (th *thread) standard() string {
	if th.int(0) > 2 {
		return ""
	}
	return th.file(th.int(0))
}

// asPipe returns a file's name only if it is a pipe's.
func asPipe(file string) string {
	if strings.HasPrefix(file, "pipe:") {
		return file
	}
	return ""
}

// lostReader follows SIGPIPE, which a tracer sees though it is ignored.
func (t *tracer) lostReader(th *thread) {
	if !th.feed.steady {
		t.count(Unread)
	}
}
