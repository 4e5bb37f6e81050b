package local

import (
	"errors"
	"hash/crc32"
	"io"
	"strings"
	"testing"
)

func TestNoReaderGetsAllOfAFileThatHasChanged(t *testing.T) {
	sums := Sums{{Length: 3, CRC: crc32.ChecksumIEEE([]byte("abc"))}, {Offset: 3, Length: 2, CRC: crc32.ChecksumIEEE([]byte("de"))}}
	for text, sound := range map[string]bool{"abcde": true, "?bcde": false, "abcd?": false, "abcd": false, "": false} {
		_, err := io.ReadFull(sums.Checked(strings.NewReader(text), "file"), make([]byte, 5))
		if sound && err != nil || !sound && !errors.Is(err, ErrDamaged) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
