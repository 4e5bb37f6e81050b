package mention

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"maps"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// packed applies each of a name's extensions in turn.
func packed(t *testing.T, name string, data []byte) []byte {
	for kind := range strings.SplitSeq(name, ".") {
		var out bytes.Buffer
		var w io.WriteCloser
		var err error
		switch kind {
		case "gz":
			w = gzip.NewWriter(&out)
		case "xz":
			w, err = xz.NewWriter(&out)
		case "zst":
			w, err = zstd.NewWriter(&out)
		case "tar":
			archive := tar.NewWriter(&out)
			w, err = archive, archive.WriteHeader(&tar.Header{Name: "f", Size: int64(len(data))})
		case "pyz":
			out.WriteString("#!/usr/bin/python3\n")
			archive := zip.NewWriter(&out)
			var member io.Writer
			member, err = archive.Create("f")
			w = struct {
				io.Writer
				io.Closer
			}{member, archive}
		case "skip":
			data = append([]byte("\x50\x2a\x4d\x18\x00\x00\x00\x00"), data...)
			continue
		default:
			continue
		}
		_, wrote := w.Write(data)
		if err := errors.Join(err, wrote, w.Close()); err != nil {
			t.Fatal(err)
		}
		data = out.Bytes()
	}
	return data
}

func TestATextIsFoundHoweverItIsPacked(t *testing.T) {
	text := []byte(strings.Repeat("x", block-3) + "needle" + strings.Repeat("y", 1000))
	for _, name := range []string{"", "tar", "gz", "tar.gz", "tar.xz", "tar.zst", "zst.skip", "pyz", "pyz.tar.gz", "gz.pyz"} {
		file := packed(t, name, text)
		for _, r := range []io.Reader{bytes.NewReader(file), iotest.OneByteReader(bytes.NewReader(file))} {
			if found, err := Find(t.Context(), r, "needle", "absent"); err != nil || !maps.Equal(found, map[string]bool{"needle": true}) {
				t.Errorf("%q: %v, %v", name, found, err)
			}
		}
	}
}

func TestAReadThatFailsIsNotTakenForADamagedArchive(t *testing.T) {
	text := bytes.Repeat([]byte("some text"), 100)
	if _, err := Find(t.Context(), iotest.TimeoutReader(bytes.NewReader(packed(t, "gz", text))), "needle"); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("a read that fails once gives %v", err)
	}
}
