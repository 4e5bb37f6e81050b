package factory

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/site/factory/backend"
)

const (
	ledgerFile    = "ledger.json"
	ledgerVersion = 1
)

// ledger is all that a factory remembers. A pilot is in it, durably, before it
// is asked for, so no crash can hide one from the limits or the budget.
type ledger struct {
	Version int               `json:"version"`
	Pilots  map[string]*entry `json:"pilots"`

	Period string  `json:"period,omitempty"` // of Spent
	Spent  float64 `json:"spent,omitempty"`  // on traffic, and on pilots that have ended

	Failures  int       `json:"failures,omitempty"` // cycles with a failure since a pilot last joined
	Cause     string    `json:"cause,omitempty"`
	NotBefore time.Time `json:"not_before,omitzero"` // of the next start

	Release string `json:"release,omitempty"` // that the waiting pilots will fetch

	Matchmakers []string `json:"matchmakers,omitempty"` // beyond those that the site's token names

	Surplus time.Time `json:"surplus,omitzero"` // since when more pilots have been coming than are wanted
}

type entry struct {
	Asked time.Time `json:"asked"`
	// DueBy is when the list can no longer be leaving the pilot out.
	DueBy   time.Time `json:"due_by,omitzero"`
	Running time.Time `json:"running,omitzero"` // since
	Joined  bool      `json:"joined,omitempty"`
	Doomed  bool      `json:"doomed,omitempty"`  // to be stopped, or already counted as a failure
	Excused bool      `json:"excused,omitempty"` // the grid was out of reach while it was coming
	Sent    int64     `json:"sent,omitempty"`    // bytes that have been charged for

	// These are fixed when it is asked for, whatever the site's file says later.
	Key      uint32         `json:"key,omitempty"` // of the token in its script
	Cores    int            `json:"cores"`
	Hourly   float64        `json:"hourly,omitempty"`
	SetAside float64        `json:"set_aside,omitempty"`
	Time     *time.Duration `json:"time,omitempty"` // nil in an older ledger

	listed    []backend.Pilot // more than one if the back end ran it twice
	connected bool
	stuck     time.Time // since
	lost      time.Time // since
	told      time.Time // when a call to stop it last began
	charged   float64   // when it was last taken for ended
}

func loadLedger(dir string) (*ledger, error) {
	path := filepath.Join(dir, ledgerFile)
	l := &ledger{Version: ledgerVersion, Pilots: map[string]*entry{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	if err == nil {
		err = json.Unmarshal(text, l)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w; removing it forgets what was spent, and nothing else", path, err)
	}
	if l.Version != ledgerVersion {
		return nil, fmt.Errorf("%s has format %d, and this tess reads format %d", path, l.Version, ledgerVersion)
	}
	return l, nil
}

func (l *ledger) encode() []byte {
	text, _ := json.Marshal(l) // its numbers are finite, so this cannot fail
	return text
}

func saveLedger(dir string, text []byte) error {
	return durable.WriteFile(filepath.Join(dir, ledgerFile), text, 0o600)
}
