package archive

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func mustPass(t *testing.T, what string, err error, cause string) {
	t.Helper()
	if err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), cause) {
		t.Errorf("%s gave %v, want an error that may pass, with %q", what, err, cause)
	}
}

// Bug 8002.
func TestAClosedFolderOrFileMakesReadersWait(t *testing.T) {
	dir := t.TempDir()
	check(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.Mkdir(dir+"/closed", 0o755),
		os.WriteFile(dir+"/closed/f", []byte("1"), 0o644), os.WriteFile(dir+"/private", []byte("2"), 0), os.WriteFile(dir+"/open", []byte("3"), 0o644), os.Chmod(dir+"/closed", 0)))
	t.Cleanup(func() { check(t, os.Chmod(dir+"/closed", 0o755)) })
	a := open(t, Config{Location: dir})
	if os.Geteuid() == 0 { // to whom nothing is closed
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		check(t, unix.Setfsuid(65534))
		defer func() { check(t, unix.Setfsuid(0)) }()
	}
	if got, _, err := read(t, a, "open", 0, 1); err != nil || string(got) != "3" {
		t.Skipf("the test's folder is closed too: %q, %v", got, err)
	}
	for _, name := range []string{"closed/f", "private"} {
		_, _, err := read(t, a, name, 0, 1)
		mustPass(t, "reading "+name, err, "permission denied")
	}
	for _, name := range []string{"closed/f", "closed", "."} {
		_, err := list(t, a, name)
		mustPass(t, "listing "+name, err, "permission denied")
	}
}

// Bug 8002.
func TestXRootDsRefusalSaysNothingOfAFile(t *testing.T) {
	mustPass(t, "XRootD", xrootRefusal(xrootNotAuthorized, "no token"), "no token")
}
