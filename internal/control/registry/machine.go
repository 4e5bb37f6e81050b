// Package registry keeps the grid's directory, settings and secrets in the log, and serves the
// Grid and Admin services from them.
package registry

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// Tag is the machine's tag in the log and the prefix of its key.
const Tag = 'r'

const (
	stateKey     = string(Tag) + "state"
	stateVersion = 1
)

// errRaced is the result of a command that was not made from the state before it.
var errRaced = errors.New("another change to the grid came first")

// A Machine holds the registry. A command is the whole next State, and counts only if its epoch follows the current one.
type Machine struct {
	current atomic.Pointer[published]
}

type published struct {
	state   *State
	changed chan struct{} // closed when a newer state replaces this one
	// keys are the state's. Deriving them costs as much as a signature, and every pilot that enters needs them.
	keys func() *auth.Keyring
}

// NewMachine returns an empty registry.
func NewMachine() *Machine {
	m := new(Machine)
	m.publish(new(State))
	return m
}

func (m *Machine) publish(state *State) {
	if old := m.current.Swap(&published{state: state, changed: make(chan struct{}), keys: sync.OnceValue(state.Keyring)}); old != nil {
		close(old.changed)
	}
}

// State returns the current state, which the caller must not change.
func (m *Machine) State() *State { return m.current.Load().state }

// Restore implements replica.Machine.
func (m *Machine) Restore(r pebble.Reader) error {
	raw, closer, err := r.Get([]byte(stateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		m.publish(new(State))
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	state, err := decode(raw)
	if err == nil {
		m.publish(state)
	}
	return err
}

// Apply implements replica.Machine. The result is nil or an error.
func (m *Machine) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	next, err := decode(cmd)
	if err != nil {
		return nil, err
	}
	if next.Directory.GetEpoch() != m.State().Directory.GetEpoch()+1 {
		return errRaced, nil
	}
	m.publish(next)
	tx := record.Txn{Batch: b}
	tx.Set(record.Key(stateKey), cmd)
	keepAct(&tx, now, next.Act)
	return nil, tx.Err()
}

func decode(raw []byte) (*State, error) {
	state := new(State)
	if err := proto.Unmarshal(raw, state); err != nil {
		return nil, fmt.Errorf("read the registry: %w", err)
	}
	if state.Version != stateVersion {
		return nil, fmt.Errorf("the registry has format %d, and this tess reads format %d: %w", state.Version, stateVersion, record.ErrNewer)
	}
	return state, nil
}
