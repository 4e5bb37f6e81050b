package sandbox

import (
	"testing"

	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/trace"
)

func TestAProgramThatFillsItsOwnTmpfs(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	_, seen := watched(t, c, withMounts("head -c 100000 /dev/zero >small/f"))
	bugtest.Shows(t, seen.Has(trace.FileFailed), "2292: the machine is blamed", seen)
}

func TestASwappedLinkThatNoProgramHasFollowed(t *testing.T) {
	site := open(t)
	put(t, site+"/v1/runs", "1")
	relink(t, "v1", site+"/latest")
	c := rebuilding(t, newHost(t, Config{Mounts: []string{site}}), site)
	must(t, c.Ready())
	relink(t, "v2", site+"/latest")
	bugtest.Shows(t, c.Outdated(0) != nil, "2201: the sandbox is outdated", nil)
}
