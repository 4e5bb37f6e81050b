package filetree

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestAnIndexIsCountedBeforeItIsDecoded(t *testing.T) {
	entries := bytes.Repeat([]byte{0x12, 0}, 1000)
	chunks := protowire.AppendBytes([]byte{0x12}, bytes.Repeat([]byte{0x2a, 0}, 1000))
	for _, plain := range [][]byte{entries, chunks} {
		_, err := Decode(zstd.EncodeTo(nil, append([]byte{0x08, version}, plain...)), 0, Limits{Bytes: 1 << 20, Files: 10})
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "chunks are more than the limit") {
			t.Errorf("got %v", err)
		}
	}
}
