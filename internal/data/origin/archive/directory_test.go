package archive

import (
	"fmt"
	"hash/fnv"
	"os"
	"syscall"
	"testing"
)

func TestALocalFileHasTheStampsThatEarlierReleasesGaveIt(t *testing.T) {
	info, err := os.Stat("directory.go")
	if err != nil {
		t.Fatal(err)
	}
	st, e := info.Sys().(*syscall.Stat_t), localEntry("f", info, false)
	if e.Stamp != stamp(fmt.Sprint(st.Mtim, st.Ctim)) || e.Mark != stamp(fmt.Sprint(st.Ino)) || e.Inode != stamp(fmt.Sprint(st.Dev, st.Ino, st.Size, st.Mtim, st.Ctim)) {
		t.Errorf("it is listed as %+v", e)
	}
}

// The catalogue has stamps of this text.
func TestAStampIsTheHashOfItsQuotedMarks(t *testing.T) {
	for b := range 256 {
		marks, want := []string{"{1 2}", "", string([]byte{byte(b)})}, fnv.New64a()
		fmt.Fprintf(want, "%q", marks)
		if stamp(marks...) != want.Sum64() {
			t.Errorf("the stamp of %q has changed", marks)
		}
	}
}
