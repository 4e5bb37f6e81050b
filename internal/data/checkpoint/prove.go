package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"example.org/tess/internal/data/parcel"
)

// prove reads a save through if it is from before this start. One that is torn is dropped, and the error is then fs.ErrNotExist.
func (v *saveDir) prove(j job, version Version, watch func(io.Reader) io.Reader) error {
	v.mu.Lock()
	s := v.unproved(j, version)
	v.mu.Unlock()
	if s == nil {
		return nil
	}
	f, err := v.open(j, version)
	if err == nil {
		defer f.Close()
		err = parcel.Verify(watch(f), version.Hash)
	}
	v.mu.Lock()
	defer v.unlock()
	switch {
	case v.unproved(j, version) != s && slices.Contains(v.jobs[j], s): // it has been proved or sent again meanwhile
		return nil
	case err == nil:
		s.unproved = false
	case errors.Is(err, parcel.ErrCorrupt), errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, fs.ErrNotExist):
		if slices.Contains(v.jobs[j], s) {
			v.remove(s)
		}
		if rest := v.jobs[j]; len(rest) > 0 && rest[len(rest)-1].in == &v.outdone {
			rest[len(rest)-1].moveTo(&v.last)
		}
		return fmt.Errorf("%w whole: %w", fs.ErrNotExist, err)
	}
	return err
}

// vouchesFor reports whether a peer may count on this copy. Its file is looked at, whatever the index says.
func (v *saveDir) vouchesFor(j job, version Version, watch func(io.Reader) io.Reader) bool {
	s, ok := v.find(j, version)
	if !ok || !s.on.well() || v.prove(j, version, watch) != nil {
		return false
	}
	f, err := v.open(j, version)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.ReadAt([]byte{0}, f.Size()-1)
	return err == nil && f.manifest != nil
}

// unproved needs v.mu.
func (v *saveDir) unproved(j job, version Version) *saved {
	if s := v.entry(j, version); s != nil && s.unproved {
		return s
	}
	return nil
}
