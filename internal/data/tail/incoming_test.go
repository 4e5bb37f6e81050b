package tail

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
)

func TestAStateGoesOnFromWhereItBrokeOffThoughThePowerIsCut(t *testing.T) {
	const pieces, size = 40, 256 << 10
	files, head := vfs.NewCrashableMem(), &api.TailStanding{Base: &api.TailPoint{Index: 1}}
	receive := func(skip, upTo uint64) error {
		next := skip
		part := &api.TailPart{Standing: head, Skip: skip}
		_, err := Receive(files, "", func() (given *api.TailPart, _ error) {
			if next > upTo {
				return nil, io.ErrUnexpectedEOF
			}
			given, part = part, &api.TailPart{State: bytes.Repeat([]byte{byte(next)}, size)}
			if next++; next > pieces {
				part = &api.TailPart{End: true}
			}
			return given, nil
		})
		return err
	}
	if receive(0, 25) == nil {
		t.Fatal("half a state was taken")
	}
	if err := (&Disk{fs: files}).sync(""); err != nil {
		t.Fatal(err)
	}
	files = files.CrashClone(vfs.CrashCloneCfg{})
	if other, _ := Received(files, "", &api.TailStanding{Base: &api.TailPoint{Index: 2}}); other != 0 {
		t.Errorf("it has %d pieces of another state", other)
	}
	has, _ := Received(files, "", head)
	if err := receive(has, pieces+1); has != 25 || err != nil {
		t.Fatalf("after %d pieces the rest gave %v", has, err)
	}
	if all, _ := Received(files, "", head); all != pieces {
		t.Errorf("it has %d pieces", all)
	}
}
