package matchmaker

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/replica"
)

// toldFolder is where a leader builds the last state that was told, beside its own.
const toldFolder = "told"

var errNoRoom = errors.New("this matchmaker's disk has too little room for a second copy of its state")

// A rebuilder builds that state, but never in the room that the member's own needs.
type rebuilder struct {
	dir, own string
	disk     func() (free, wanted int64, err error)
	lend     func(pebble.Reader, uint64, func(*replica.Still))
}

// rebuild implements logtail.Rebuild.
func (b *rebuilder) rebuild(state io.Reader, entries iter.Seq2[[]*replica.Entry, error], first, last uint64, hold func(*replica.Still)) error {
	if err := cmp.Or(b.room(2*allocated(b.own)), os.MkdirAll(b.dir, 0o700)); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(b.dir, "") // a slow caller may still hold that of an earlier leadership
	if err != nil {
		return err
	}
	whileRoom := func(yield func([]*replica.Entry, error) bool) {
		entries(func(run []*replica.Entry, err error) bool { return yield(run, cmp.Or(err, b.room(0))) })
	}
	err = replica.Revisit(newMachines().config(dir, "", ""), roomyReader{state, b}, whileRoom, first, last, func(r pebble.Reader) { b.lend(r, first, hold) })
	return errors.Join(err, os.RemoveAll(dir))
}

func (b *rebuilder) room(needed int64) error {
	free, wanted, err := b.disk()
	if err == nil && free < wanted+needed {
		return errNoRoom
	}
	return err
}

type roomyReader struct {
	io.Reader
	b *rebuilder
}

func (r roomyReader) Read(p []byte) (int, error) {
	if err := r.b.room(0); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}

// allocated passes over files that go meanwhile.
func allocated(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var file syscall.Stat_t
		if syscall.Stat(path, &file) == nil {
			bytes += max(file.Blocks*512, file.Size)
		}
		return nil
	})
	return bytes
}
