package replica

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// ErrChanged is why a Still from Unchanged refuses a read.
var ErrChanged = errors.New("the last leader may not have confirmed the latest change to this, and only a second store can settle that: start one")

// Unchanged returns a Still, held once, that gives only the records of s which the present state has too.
func (s *Still) Unchanged() (*Still, error) {
	now, err := s.r.Still()
	if err != nil {
		return nil, err
	}
	s.Hold()
	both := &Still{r: s.r, Term: s.Term, Committed: s.Committed, Serial: s.Serial, snapshot: agreed{s.snapshot, now.snapshot}}
	both.close = func() {
		now.Release()
		s.Release()
	}
	return both.Hold(), nil
}

// agreed is a reader that fails wherever another would answer differently.
type agreed struct {
	pebble.Reader
	other pebble.Reader
}

func (a agreed) Get(key []byte) ([]byte, io.Closer, error) {
	if err := a.compare(&pebble.IterOptions{LowerBound: key, UpperBound: append(bytes.Clone(key), 0)}); err != nil {
		return nil, nil, err
	}
	return a.Reader.Get(key)
}

func (a agreed) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	return a.NewIterWithContext(context.Background(), o)
}

func (a agreed) NewIterWithContext(ctx context.Context, o *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := a.compare(o); err != nil {
		return nil, err
	}
	return a.Reader.NewIterWithContext(ctx, o)
}

func (a agreed) compare(o *pebble.IterOptions) (err error) {
	x, err := a.Reader.NewIter(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, x.Close()) }()
	y, err := a.other.NewIter(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, y.Close()) }()
	for inX, inY := x.First(), y.First(); inX || inY; inX, inY = x.Next(), y.Next() {
		if inX != inY || !bytes.Equal(x.Key(), y.Key()) || !bytes.Equal(x.Value(), y.Value()) {
			return ErrChanged
		}
	}
	return nil
}
