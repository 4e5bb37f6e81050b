package checkpoint

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

// Space tells how many bytes a store holds, and how many more it can take.
type Space func() (used, free int64)

// Reserve leaves a store's last tenth to what cannot be recomputed.
func (space Space) Reserve(int64) error {
	if used, free := space(); free <= (used+free)/10 {
		return errors.New("the store is nearly full")
	}
	return nil
}

// spare is what new outputs could take before that tenth.
func (space Space) spare() int64 {
	used, free := space()
	return free - (used+free)/10
}

// Release has nothing to give back, since the space is measured.
func (Space) Release(int64) {}

// OffsiteServer keeps, in a store's process, the copies that caches send out of their regions, and apart from
// those the saves and parts that no cache keeps. Of the copies, the oldest give way.
type OffsiteServer struct {
	*service
	copies *saveDir
}

// NewOffsiteServer mounts the service on n. Copies take at most a hundredth of the store's space, in dir.
// Beside it, saves that no cache keeps take a tenth, and such parts a twentieth. A save that is too large for that borrows spare room.
func NewOffsiteServer(n *node.Node, dir string, space Space) *OffsiteServer {
	used, free := space()
	s := &OffsiteServer{copies: newSaveDir(dir, (used+free)/100, space)}
	s.service = newService(n, api.Role_ROLE_STORE, dir+"-kept", (used+free)/10, space, s.copies)
	s.saveDir.spare = space.spare
	for _, path := range []string{batchPath, handoutsPath} {
		n.Handle("POST "+path, http.HandlerFunc(s.receive), auth.Data, api.Role_ROLE_CACHE)
	}
	return s
}

// Run finds what is on disk, which the store's start does not wait for, and looks after it until ctx ends.
func (s *OffsiteServer) Run(ctx context.Context) error {
	if err := s.open(); err != nil {
		s.node.Log.Warn("checkpoints cannot be kept", "error", err)
	}
	s.run(ctx)
	return nil
}

func (s *OffsiteServer) receive(w http.ResponseWriter, r *http.Request) {
	<-s.opened
	heart := liveness.Beat(w, liveness.Patience(s.node.Directory().Lease()))
	err := s.keepBatch(bufio.NewReader(heart.Watch(r.Body)), r.URL.Path == handoutsPath)
	heart.Stop()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// keepBatch passes over a save that is damaged or too large, which sending again would not change.
func (s *OffsiteServer) keepBatch(batch io.Reader, ofHandouts bool) error {
	for {
		var l label
		var handout uint64
		var err error
		if ofHandouts {
			err = binary.Read(batch, binary.BigEndian, &handout)
		}
		if err = cmp.Or(err, binary.Read(batch, binary.BigEndian, &l)); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		body := io.LimitReader(batch, l.Size)
		m, err := parcel.ReadManifest(body, l.Hash)
		if err == nil {
			err = s.copies.put(job{task: l.Task, job: l.Job, piece: l.Piece, handout: handout}, Version{l.Attempt, l.Serial, l.Hash}, m, body, time.Now())
		}
		if err != nil && !errors.Is(err, parcel.ErrCorrupt) && !errors.Is(err, errPastLimit) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if _, err := io.Copy(io.Discard, body); err != nil {
			return err
		}
	}
}
