package client

import (
	"cmp"
	"os"
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func TestSoftwareThatNamesAPathThroughAnotherLink(t *testing.T) {
	dir := t.TempDir()
	tools, built := dir+"/disk/tools", dir+"/work/tools"
	made := cmp.Or(os.MkdirAll(tools, 0o755), os.Symlink("disk", dir+"/work"), os.WriteFile(tools+"/tell", []byte("cat "+built+"/cut"), 0o644))
	all, info, err := readSoftware(t.Context(), tools, SoftwareOptions{})
	if err = cmp.Or(made, err); err == nil {
		_, err = all.searchSoftware(t.Context(), tools, info)
	}
	if err != nil {
		t.Fatal(err)
	}
	bugtest.Shows(t, info.GetOtherPath() != built, "4463: jobs do not see it where it was built", info)
}

func TestSoftwareThatLinksToASiteIsNotAllSearched(t *testing.T) {
	for to, want := range map[string]bool{t.TempDir(): true, "/site/generate": true, "tool": false, "/usr/bin/env": false} {
		dir := t.TempDir()
		made := cmp.Or(os.WriteFile(dir+"/tool", nil, 0o644), os.Symlink(to, dir+"/link"))
		all, info, err := readSoftware(t.Context(), dir, SoftwareOptions{Links: KeepLinks})
		if err := cmp.Or(made, err); err != nil || all.linksToSite(info) != want {
			t.Errorf("a link to %s must give %t: %v", to, want, err)
		}
	}
}
