package folder

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestAPathUnderAListedMountPointNeedsItsMount(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("LIBMOUNT_FSTAB", dir+"/fstab")
	if err := errors.Join(CheckMounted(dir), os.Mkdir(dir+"/a b", 0o700), os.Symlink("a b", dir+"/link"),
		os.Symlink(dir+"/link/new", dir+"/twice"), os.Symlink("loop", dir+"/loop")); err != nil {
		t.Fatal(err)
	}
	for line, absent := range map[string]bool{
		`UUID=1 @/a\040b xfs defaults,nofail 0 2`: true, "host:/x\t@/a\\040b/ nfs\r": true, `x @/a\040b/new xfs`: true, `x @/link/new xfs`: true,
		`#x @/a\040b xfs`: false, `x @/a\040b xfs ro,noauto`: false, `x @/a xfs`: false, `x @/a\040b/new/store/deeper xfs`: false,
		`x @/twice xfs`: true, `x @/loop xfs`: false, "x / ext4\n\nx none swap sw\nx": false,
	} {
		if err := os.WriteFile(dir+"/fstab", []byte("proc /proc proc\n"+strings.ReplaceAll(line, "@", dir)), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckMounted(dir + "/link/new/store"); errors.Is(err, ErrUnmounted) != absent || err != nil && !absent || CheckMounted("/proc/sys") != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
}
