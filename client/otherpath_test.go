package client

import (
	"cmp"
	"os"
	"strings"
	"testing"
)

func TestSoftwareThatNamesAPathThroughAnotherLink(t *testing.T) {
	for text, want := range map[string]string{
		"cat $/work/tools/cut": "$/work/tools", "\x7fELF\x00$/work/tools\x00": "$/work/tools", strings.Repeat(" ", 4090) + "-I$/latest/tell": "$/latest",
		"$/disk/tools/tell $/old/tools/tell /tell": "", "$/work/tools:$/latest/tell": "refused",
	} {
		dir := t.TempDir()
		tools := dir + "/disk/tools"
		made := cmp.Or(os.MkdirAll(tools, 0o755), os.MkdirAll(dir+"/old/tools", 0o755), os.Symlink("disk", dir+"/work"), os.Symlink(tools, dir+"/latest"),
			os.WriteFile(tools+"/tell", []byte(strings.ReplaceAll(text, "$", dir)), 0o644))
		all, info, err := readSoftware(t.Context(), tools, SoftwareOptions{})
		if err = cmp.Or(made, err); err != nil {
			t.Fatal(err)
		}
		if err := all.findOtherPath(t.Context(), tools, info, false); err != nil {
			info.OtherPath = "refused"
		}
		if got := info.GetOtherPath(); got != strings.ReplaceAll(want, "$", dir) {
			t.Errorf("%q gives %q, not %q", strings.TrimSpace(text), got, want)
		}
	}
}
