//go:build !amd64

package autosave

import (
	"errors"
	"os"

	"example.org/tess/internal/site/trace"
)

// A Keeper needs amd64. On arm64 the kernel forgets a call's first argument when it interrupts it, and no fault guards the cycle counter.
type Keeper struct{ trace.Companion }

var errProcessor = errors.New("only programs of amd64 can be saved")

func New(Config) (*Keeper, error)                                   { return nil, errProcessor }
func (*Keeper) Prepare() error                                      { return errProcessor }
func (*Keeper) Save(*trace.Frozen, *os.File, Still) ([]File, error) { return nil, errProcessor }
func (*Keeper) Load(*os.File) (string, error)                       { return "", errProcessor }
func (*Keeper) Resume(*trace.Frozen) error                          { return errProcessor }
func (*Keeper) Passed(trace.Way)                                    {}
func (*Keeper) Exposed() string                                     { return "" }
