package workdir

import (
	"archive/tar"
	"bytes"
	"strings"
	"testing"
)

func TestABundleThatIsCutBetweenTwoMembersIsRefused(t *testing.T) {
	var bundle bytes.Buffer
	archive := tar.NewWriter(&bundle)
	must(t, archive.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": "first"}}))
	must(t, archive.Flush())
	cut := bundle.Len()
	must(t, archive.Close())
	if _, err := (Dir{}).unpackEntries(bytes.NewReader(bundle.Bytes()[:cut])); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("the cut one gave %v", err)
	}
	_, err := Dir{}.unpackEntries(&bundle)
	must(t, err)
}
