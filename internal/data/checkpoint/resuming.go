package checkpoint

import (
	"errors"
	"io"
)

// worthResuming is how much must have come for a broken fetch to go on with the same server. With less, another copy may as well be tried.
const worthResuming = 64 << 10

// resuming is a fetch that goes on from where it broke, for as long as each go brings something.
// On a crowded link a large one would otherwise start again at every silence, and never end.
type resuming struct {
	io.ReadCloser
	open          func(from int64, breaks int) (io.ReadCloser, error)
	first, at, of int64 // of is where the present go began
	breaks        int
}

func openResuming(from int64, open func(from int64, breaks int) (io.ReadCloser, error)) (io.ReadCloser, error) {
	body, err := open(from, 0)
	if err != nil {
		return nil, err
	}
	return &resuming{ReadCloser: body, open: open, first: from, at: from, of: from}, nil
}

func (r *resuming) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if r.at += int64(n); err == nil || errors.Is(err, io.EOF) || r.at == r.of || r.at-r.first < worthResuming {
		return n, err
	}
	r.of, r.breaks = r.at, r.breaks+1
	rest, restErr := r.open(r.at, r.breaks)
	if restErr != nil {
		return n, err
	}
	r.Close()
	r.ReadCloser = rest
	return n, nil
}
