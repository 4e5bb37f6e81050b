package replica

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
)

const (
	// Path is the prefix under which Replica.Handler must be mounted.
	Path = "/replica/"

	// MaxCommand is the largest command, in bytes.
	MaxCommand = 8 << 20

	// DefaultElectionTimeout replaces a silent leader in 1 to 1.5 s. One whose
	// connections close, as when it is killed, is replaced sooner.
	DefaultElectionTimeout = time.Second

	defaultKeepLog = 64 << 20
	memory         = 128 << 20
)

var (
	// ErrNotLeader means the request had no effect and should go to the leader.
	ErrNotLeader = core.ErrNotLeader
	// ErrUnknownOutcome means the command was logged but leadership ended
	// before it was applied. It may still take effect.
	ErrUnknownOutcome = core.ErrUnknownOutcome
	// ErrBusy means the request had no effect because too many are waiting.
	ErrBusy = core.ErrBusy
	// ErrRemoved is why a member stops after an operator has removed it.
	ErrRemoved = core.ErrRemoved
	// ErrTooLarge means the command is over MaxCommand, so that a repeat is of no use.
	ErrTooLarge = errors.New("too large for the log")
	// ErrStopped means this member has been closed or has failed.
	ErrStopped = errors.New("this matchmaker has stopped")
)

type (
	// A Machine is a deterministic state machine.
	Machine = disk.Machine
	// A Flusher is a Machine that defers writes to the end of a batch.
	Flusher = disk.Flusher
	// A Notifier is a Machine that is told when its writes are visible.
	Notifier = disk.Notifier
	// Status is one member's view of the group.
	Status = core.Status
	// A Member is one matchmaker of the group.
	Member = core.MemberStatus
)

// Config describes one member.
type Config struct {
	Before uint64 // if set, the entry at which Replay and Salvage stop
	Files  vfs.FS // in which Start finds Dir; by default the system's

	Dir      string           // holds the member's identity, log and machines' state, and nothing else
	Name     string           // a member with an empty Dir replaces the member of the same name
	Address  string           // host:port at which peers reach Handler, over HTTPS
	Machines map[byte]Machine // by tag
	Client   *http.Client     // authenticated as a matchmaker, with no overall timeout

	// Entries and Snapshots are like Client, which is their default. With connections of
	// their own, heartbeats and votes do not wait in a socket behind megabytes of them.
	Entries, Snapshots *http.Client

	// Seeds lists addresses of other members, which an empty Dir asks to join.
	// It is called often, and must neither block nor call the Replica.
	Seeds func() []string

	// ElectionTimeout is how long a leader may be silent, at least, before it
	// is replaced. Zero means DefaultElectionTimeout.
	ElectionTimeout time.Duration

	// KeepLog is how many bytes of log are kept for a follower that lags, before
	// it needs a snapshot. Zero means 64 MiB.
	KeepLog uint64

	// VerifyEvery returns the least time between two readings of every table. Nil means a minute.
	VerifyEvery func() time.Duration

	// MayJoin reports whether a process may be admitted, or take a member's place. It is called as Seeds is. Nil means that any may.
	MayJoin func(name, address string) bool
	// MayGrow is core.Config's, and is called likewise.
	MayGrow func(index uint64) bool

	// Compactions, if set, makes the scheduler for each database that is opened.
	Compactions func() pebble.CompactionScheduler

	Logger *slog.Logger // nil discards
}

func (c Config) withDefaults() Config {
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.Entries, c.Snapshots = cmp.Or(c.Entries, c.Client), cmp.Or(c.Snapshots, c.Client)
	c.KeepLog = cmp.Or(c.KeepLog, defaultKeepLog)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.VerifyEvery == nil {
		c.VerifyEvery = func() time.Duration { return time.Minute }
	}
	if c.MayJoin == nil {
		c.MayJoin = func(string, string) bool { return true }
	}
	if c.Seeds == nil {
		c.Seeds = func() []string { return nil }
	}
	return c
}

// A Command is a machine's command, with the machine's tag.
type Command struct {
	Tag  byte
	Data []byte
}
