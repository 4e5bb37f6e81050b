package filelist

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"
)

func TestACompressedDumpWithoutStates(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = io.WriteString(w, "SITE\tdata\tf\t062c0215\t5\t2026-01-01 10:00:00\td/f\t2026-01-02 10:00:00\n")
	w.Close()
	if list, err := Read(bytes.NewReader(packed.Bytes())); err != nil || list.Files[0].GetPath() != "d/f" || list.Files[0].GetSize() != 5 {
		t.Errorf("got %v, %v", list, err)
	}
	if list, err := Read(bytes.NewReader(packed.Bytes()[:packed.Len()-4])); err == nil {
		t.Errorf("a dump that was cut short gave %v", list)
	}
}
