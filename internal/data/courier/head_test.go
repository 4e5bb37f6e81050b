package courier

import (
	"context"
	"io"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/node"
)

// headOnly is a shelf with one object, whose files cannot be read.
type headOnly struct{ *parcel.Parcel }

func (h headOnly) ReadAt(p []byte, offset int64) (int, error) {
	if int(offset)+len(p) > len(h.Head()) {
		return 0, io.ErrNoProgress
	}
	return copy(p, h.Head()[offset:]), nil
}

func (h headOnly) Open(context.Context, storeclient.ID) (Object, error) {
	return Object{io.NewSectionReader(h, 0, h.Size), io.NopCloser(nil)}, nil
}

func (headOnly) Suspect(storeclient.ID) {}

// Bug 7006. At a destination, each file that is read in vain costs a request.
func TestAnOutputsListIsReadWithoutItsFiles(t *testing.T) {
	p, out := parceltest.Files{"a": []byte("x"), "b": []byte("y")}.Parcel(t), &api.Consigned{}
	describing := &trip{Courier: &Courier{node: &node.Node{}, shelf: headOnly{p}}, moved: func() {}}
	if _, err := describing.carry(t.Context(), &api.Consignment{Stored: &api.Stored{ManifestHash: p.Hash[:]}}, out); err != nil || len(out.GetFiles()) != 2 {
		t.Errorf("it lists %v: %v", out.GetFiles(), err)
	}
}
