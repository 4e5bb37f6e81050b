package replica

import (
	"errors"
	"log/slog"
	"net/http"
	"time"
)

// Path is the prefix under which Replica.Handler must be mounted.
const Path = "/replica/"

// MaxCommand is the largest command, in bytes.
const MaxCommand = 8 << 20

var (
	// ErrNotLeader means the request had no effect and should go to the leader.
	ErrNotLeader = errors.New("this matchmaker is not the leader")
	// ErrUnknownOutcome means the command was logged but leadership ended
	// before it was applied. It may still take effect.
	ErrUnknownOutcome = errors.New("the leader changed before the request was confirmed")
	// ErrBusy means the request had no effect because too many are waiting.
	ErrBusy = errors.New("too many requests are waiting for the log")
	// ErrStopped means this member has been closed or has failed.
	ErrStopped = errors.New("this matchmaker has stopped")
)

// Config describes one member.
type Config struct {
	Dir      string           // holds the member's identity, log and machines' state
	Name     string           // a member with an empty Dir replaces the member of the same name
	Address  string           // host:port at which peers reach Handler, over HTTPS
	Machines map[byte]Machine // by tag
	Client   *http.Client     // authenticated as a matchmaker, with no overall timeout

	// Seeds lists addresses of other members, which an empty Dir asks to join.
	Seeds func() []string

	// ElectionTimeout is how long a leader may be silent, at least, before it
	// is replaced. Zero means DefaultElectionTimeout.
	ElectionTimeout time.Duration

	Logger *slog.Logger // nil discards
}

// DefaultElectionTimeout lets commits resume in about a second.
const DefaultElectionTimeout = 600 * time.Millisecond

// A Command is a machine's command, with the machine's tag.
type Command struct {
	Tag  byte
	Data []byte
}

// Status is one member's view of the group.
type Status struct {
	ID      uint64
	Term    uint64
	Leader  string // the leader's name; empty if none is known
	Leading bool   // this member leads and has applied all earlier entries
	Waiting string // why this member does not vote yet; empty if it does
	Commit  uint64
	Applied uint64
	Members []Member // in name order
}

// A Member is one matchmaker of the group.
type Member struct {
	ID      uint64
	Name    string
	Address string
	Voter   bool
	Healthy bool // answering, caught up and voting; known on the leader only
}

// Margin is how many more voters may fail before commits stop. It is
// meaningful on the leader.
func (s Status) Margin() int {
	voters, healthy := 0, 0
	for _, m := range s.Members {
		if m.Voter {
			voters++
			if m.Healthy {
				healthy++
			}
		}
	}
	return healthy - (voters/2 + 1)
}
