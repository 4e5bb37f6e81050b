package tail

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/pebbleio"
)

const (
	// incoming is the file of a state that is arriving. What has come stays there when a transfer breaks off, even across a restart.
	incoming = "incoming"
	// syncEvery keeps the appends' syncs from waiting behind all of a state.
	syncEvery = 4 << 20
)

// Received returns how many pieces of the state with this head have arrived, and where they end in the file.
func Received(files vfs.FS, dir string, head *api.TailStanding) (pieces uint64, end int64) {
	f, err := files.Open(files.PathJoin(dir, incoming))
	if err != nil {
		return 0, 0
	}
	defer f.Close()
	_ = eachRecord(f, func(p *api.TailPart) bool { // whatever follows the last whole record is sent again
		if end == 0 && !proto.Equal(p.Standing, head) || p.End {
			return false
		} else if end > 0 {
			pieces++
		}
		end += recordHead + int64(proto.Size(p))
		return true
	})
	return pieces, end
}

// Receive syncs a state to a file of its own, for Rebase. It uses no Disk, so appends go on meanwhile. Only one may run in a folder.
func Receive(files vfs.FS, dir string, next func() (*api.TailPart, error)) (head *api.TailStanding, err error) {
	part, err := next()
	if head = part.GetStanding(); head.GetBase() == nil {
		return nil, cmp.Or(err, errors.New("a state must begin with its point in the log"))
	}
	path, resumable := files.PathJoin(dir, incoming), false
	defer func() {
		if err != nil && !resumable {
			err = errors.Join(err, files.RemoveAll(path))
		}
	}()
	out := new(incomingFile)
	if part.Skip == 0 {
		out.File, err = files.Create(path, vfs.WriteCategoryUnspecified)
	} else if pieces, end := Received(files, dir, head); pieces == part.Skip {
		out.end, out.synced = end, end
		out.File, err = files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	} else {
		err = errors.New("the beginning of this state has not arrived")
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	if part.Skip == 0 {
		err = out.add(part)
	}
	for err == nil && !part.End {
		part, err = next()
		if resumable = err != nil; !resumable {
			err = out.add(part)
		}
	}
	if err = cmp.Or(err, out.Sync()); err != nil {
		return nil, err
	}
	return head, readBack(files, path)
}

type incomingFile struct {
	vfs.File
	end, synced int64
}

func (f *incomingFile) add(part *api.TailPart) error {
	record, err := appendRecord(nil, part)
	if err == nil {
		_, err = f.WriteAt(record, f.end)
	}
	if f.end += int64(len(record)); err != nil || f.end < f.synced+syncEvery {
		return err
	}
	f.synced = f.end
	return f.SyncData()
}

// readBack fails unless a state is whole, since the last one is about to go.
func readBack(files vfs.FS, path string) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	pebbleio.Uncache(f, 0, 0)
	whole := false
	if err := eachRecord(f, func(p *api.TailPart) bool { whole = p.End; return !whole }); err != nil || !whole {
		return cmp.Or(err, errDamaged)
	}
	return nil
}
