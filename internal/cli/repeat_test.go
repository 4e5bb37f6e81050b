package cli_test

import (
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestAKeySaysWhenItsTaskHasOlderVersions(t *testing.T) {
	u := user{gridtest.Start(t, gridtest.Small()), t}
	add := func(text string) {
		u.write("env/bin/ana", text)
		u.write("calib", text)
		u.Run("software", "add", "env", "env")
		u.Run("dataset", "upload", "calib", "calib")
	}
	submit := func(key, version string) (task, said string) {
		task, said, code := u.Try("submit", "--key", key, "--software", "env"+version, "--dataset", "calib"+version, "--estimate", "1s", "--require", "nowhere", "--", "ana")
		u.equal(code, 0)
		return strings.TrimSpace(task), said
	}
	add("1")
	first, _ := submit("newest", "")
	submit("pinned", "@1")
	_, said := submit("newest", "")
	u.equal(said, "")
	add("2")
	again, said := submit("newest", "")
	u.equal(again, first)
	u.contains(said, "has calib@1, and calib is now calib@2", "has env@1, and env is now env@2")
	_, said = submit("pinned", "@1")
	u.equal(said, "")
}
