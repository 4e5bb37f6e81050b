package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// It runs as the one account of a namespace, since a root pilot's jobs are kept out by permissions.
func TestOfTwoPilotsWhoseMountsDisagreeTheLaterIsRefused(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	scratch := open(t)
	put(t, scratch+"/token", "secret")
	put(t, scratch+"/sw/tool", "tool")
	pilot := func(dir string, mounts []string, hide ...string) Config {
		return Config{Dir: dir + "/cells", Private: dir, Mounts: mounts, Hide: hide}
	}
	tidy := func() { // or what a pilot leaves would count
		for _, name := range []string{"/a", "/b", "/tess", "/token"} {
			must(t, os.RemoveAll(scratch+name))
		}
		must(t, meetFormer(nil, nil))
		put(t, scratch+"/token", "secret")
	}
	whole, shared := []string{scratch}, scratch+"/tess"
	plain := pilot(scratch+"/a", nil)
	plain.NoNamespaces = true
	for name, c := range map[string]struct {
		one, other Config
		secret     string
	}{
		"a folder":            {pilot(scratch+"/a", nil), pilot(t.TempDir(), whole), scratch + "/a"},
		"an unisolated one's": {plain, pilot(t.TempDir(), whole), scratch + "/a"},
		"a token":             {pilot(t.TempDir(), nil, scratch+"/token"), pilot(t.TempDir(), whole), scratch + "/token"},
		"each hides its own":  {pilot(scratch+"/a", whole, scratch+"/a"), pilot(scratch+"/b", whole, scratch+"/b"), scratch + "/"},
		"both hide one":       {pilot(shared+"/a", whole, shared), pilot(shared+"/b", whole, shared), ""},
		"one hides both":      {pilot(shared+"/a", whole, shared), pilot(shared+"/b", nil), ""},
		"a narrow mount":      {pilot(scratch+"/a", nil, scratch+"/token"), pilot(scratch+"/b", []string{scratch + "/sw"}), ""},
	} {
		for _, order := range [][2]Config{{c.one, c.other}, {c.other, c.one}} {
			first, err := New(order[0])
			must(t, err)
			second, err := New(order[1])
			if err == nil {
				second.Close()
			}
			if said := fmt.Sprint(err); (err == nil) != (c.secret == "") || err != nil && (!strings.Contains(said, "another pilot") || !strings.Contains(said, c.secret)) {
				t.Errorf("%s: %v", name, err)
			}
			first.Close()
			tidy()
			second, err = New(order[1])
			must(t, err)
			second.Close()
			tidy()
		}
	}
}
