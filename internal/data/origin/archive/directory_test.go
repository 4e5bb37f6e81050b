package archive

import (
	"fmt"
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
