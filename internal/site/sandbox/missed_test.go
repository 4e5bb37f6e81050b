package sandbox

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/internal/site/trace"
)

func TestARunThatMissesWhatTheHostHasAddedIsSpokenAgainst(t *testing.T) {
	for _, rebuiltFor := range []string{"software", "nobody"} {
		t.Run(rebuiltFor, func(t *testing.T) {
			data, tenant := open(t), Tenant{User: "ada"}
			put(t, data+"/v1/runs", "old")
			must(t, MkdirAll(data+"/exp"))
			relink(t, "../v1", data+"/exp/calib")
			if who, _ := currentIdentity(); rebuiltFor == "software" {
				tenant.Software = map[string]string{data + "/tools": t.TempDir()}
			} else if must(t, os.Chmod(data, 0o700)); !who.Demote {
				t.Skip("it needs root")
			}
			h := newHost(t, Config{Mounts: []string{data}})
			c, err := h.Acquire(tenant)
			must(t, err)
			needTracing(t, c)
			must(t, c.Ready())
			put(t, data+"/v2/runs", "new")
			read := "cd " + data + "; cat absent exp/absent v1/absent exp/calib/runs"
			if got, seen := watched(t, c, read); got != "old" || len(seen) > 0 {
				t.Errorf("beside a new folder it reads %q, and the sandbox saw %v", got, seen)
			}
			relink(t, "../v2", data+"/exp/calib")
			if _, seen := watched(t, c, read); !strings.Contains(seen[trace.FileFailed], data+"/v2 ") {
				t.Errorf("the sandbox saw %v", seen)
			}
			h.Release(c)
			c, err = h.Acquire(tenant)
			must(t, err)
			defer h.Release(c)
			if got, seen := watched(t, c, read); got != "new" || len(seen) > 0 {
				t.Errorf("the next job reads %q, and its sandbox saw %v", got, seen)
			}
		})
	}
}

func TestANewNameThatNoProgramHasLookedForIsPassedOver(t *testing.T) {
	site := open(t)
	c := rebuilding(t, newHost(t, Config{Mounts: []string{site}}), site)
	must(t, c.Ready())
	put(t, site+"/another's", "")
	shell(t, c, "ls "+site+" "+site+"/tools; test ! -e "+site+"/absent")
	err := c.Gained(false)
	if mayHaveMissed(ownFolder(c.dir, site), "never named") {
		t.Skip("the kernel does not remember which names were missed here")
	}
	must(t, err)
	put(t, site+"/absent", "")
	if c.Gained(false) == nil {
		t.Error("a name that was looked for is passed over")
	}
}
