package job

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestALargeFileArrivesWholeOrNotAtAll(t *testing.T) {
	data, path := make([]byte, 2*rangeSize+5), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	broken := errors.New("broken")
	failure := broken
	fill := func(_ context.Context, w io.Writer, offset, length int64) error {
		_, err := w.Write(data[offset : offset+length])
		if offset+length == int64(len(data)) {
			return errors.Join(err, failure)
		}
		return err
	}
	if _, err := downloadRanges(t.Context(), path+"-broken", int64(len(data)), fill); !errors.Is(err, broken) {
		t.Errorf("a broken fetch gives %v", err)
	}
	failure = nil
	s, err := downloadRanges(t.Context(), path, int64(len(data)), fill)
	must(t, errors.Join(err, intact(s)))
	if got, _ := os.ReadFile(path); !bytes.Equal(got, data) {
		t.Error("the bytes differ")
	}
	must(t, overwrite(path))
	if !errors.Is(intact(s), errDamaged) {
		t.Error("a later write goes unseen")
	}
}
