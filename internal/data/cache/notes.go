package cache

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/outlier"
)

// noteHeader carries a note, as JSON, with each probe and each answer to one.
const noteHeader = "Tess-Note"

// sendingOver is in seconds. Sockets take megabytes at once, so a shorter mean would swing.
const sendingOver = 5

// A note is what a cache tells its peers of how it gets on, so that each can compare itself with the others. Totals count from its start.
type note struct {
	From       string
	Sent       int64              // to readers and peers
	Disk       outlier.Pace       // of all that are in use
	Fetching   outlier.Pace       // from origins
	Waking     outlier.Pace       // of a sleeper
	DoubtsDisk bool               `json:",omitempty"` // it asks the others to time theirs
	FindsSlow  map[string]float64 `json:",omitempty"` // with the bytes a second that it gets elsewhere
	AsksWayIn  int64              `json:",omitempty"` // the size of a sample
	WayIn      *outlier.Pace      `json:",omitempty"`
	Slow       bool               `json:",omitempty"` // it has stepped aside for that, and is to be taken over at once
	Misses     []string           `json:",omitempty"` // origins and stores
	Unanswered bool               `json:",omitempty"` // it can call no peer, and asks whether they miss those too

	at      time.Time
	sending float64 // bytes a second, lately
}

// notes has the latest of each peer.
type notes struct {
	lasts  func() time.Duration
	mu     sync.Mutex
	byName map[string]note
}

// swap keeps a note, and returns the one before it. For the first that is the note itself.
func (s *notes) swap(n note) note {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, known := s.byName[n.From]
	if n.at = time.Now(); !known {
		last = n
	} else if took := n.at.Sub(last.at).Seconds(); n.Sent >= last.Sent {
		n.sending = (sendingOver*last.sending + float64(n.Sent-last.Sent)) / (sendingOver + took)
	}
	s.byName[n.From] = n
	return last
}

func (s *notes) fresh() []note {
	lasts := s.lasts()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byName, func(_ string, n note) bool { return time.Since(n.at) > lasts })
	return slices.Collect(maps.Values(s.byName))
}

func names(servers []*api.Node) (names []string) {
	for _, n := range servers {
		names = append(names, n.GetName())
	}
	return names
}

func (c *Cache) fetching() outlier.Pace {
	return c.origins.paces.Total(names(c.originNodes())...)
}

func (c *Cache) writeNote(h http.Header) {
	n := note{
		From: c.node.Name, Sent: c.counters.sent.Load(), Fetching: c.fetching(), Waking: c.standing.wakes.Total(c.node.Name), FindsSlow: map[string]float64{},
		AsksWayIn: c.standing.asks.Load(), WayIn: c.standing.wayIn.Load(),
		Slow: c.standing.slow.Load(), Misses: c.ways.missed(1), Unanswered: c.members.unanswered(),
	}
	for _, name := range c.origins.paces.Outliers() {
		if _, proven := c.standing.proven.Load(name); proven {
			n.FindsSlow[name] = c.origins.paces.Bar(name).Rate()
		}
	}
	n.Disk, n.DoubtsDisk = c.Blocks.Pace()
	if text, err := json.Marshal(n); err == nil {
		h.Set(noteHeader, string(text))
	}
}

// readNote takes paces only from answers, which come in order.
func (c *Cache) readNote(h http.Header, answer bool) (n note) {
	if json.Unmarshal([]byte(h.Get(noteHeader)), &n) != nil || c.members.current().list.Node(n.From) == nil {
		return note{}
	}
	if answer {
		last := c.answers.swap(n)
		c.Blocks.Compare(n.From, n.Disk.Since(last.Disk))
		c.standing.fetches.Note(n.From, 0, n.Fetching.Since(last.Fetching))
		c.standing.wakes.Note(n.From, 0, n.Waking.Since(last.Waking))
	} else {
		c.callers.swap(n)
	}
	if n.AsksWayIn > 0 {
		c.standing.asked.Store(n.AsksWayIn)
	}
	if n.DoubtsDisk {
		c.Blocks.Sample()
	}
	for _, name := range n.Misses {
		if n.Unanswered {
			c.ways.suspects.LoadOrStore(name, 0)
		}
	}
	return n
}
