//go:build amd64

package autosave

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"example.org/tess/internal/site/trace"
)

func TestOfTheSettingsOnlyThoseThatTellOfTheMachineMayDiffer(t *testing.T) {
	k := &Keeper{Config: Config{Inputs: "/job/in"}, used: usedFiles{}, answers: map[string]answer{}}
	for name, file := range map[string]string{"/etc/localtime": "/usr/share/zoneinfo/CET", "/etc/resolv.conf": "/run/stub", "/etc/site.conf": "", "/etc/hostname": ""} {
		w := trace.Way{End: name}
		if file != "" {
			w = trace.Way{Links: []trace.Link{{At: name, Target: file}}, End: file}
		}
		k.Passed(w)
		k.Passed(trace.Way{End: w.End, Opened: true})
	}
	if used := slices.Sorted(maps.Keys(k.used)); !slices.Equal(used, []string{"/etc/site.conf", "/usr/share/zoneinfo/CET"}) {
		t.Error("the files compared are", used)
	}
	if k.answers["/etc/localtime"] != linkTo+"/usr/share/zoneinfo/CET" || len(k.answers) != 3 {
		t.Error("the names compared are", k.answers)
	}
}

func TestAFileThatIsTooLargeToReadMustBeTheVerySame(t *testing.T) {
	path, date := t.TempDir()+"/data", time.Unix(1e9, 0)
	describe := func() outsideFile {
		f, _, _ := (&Keeper{Config: Config{Inputs: "/job/in"}, used: usedFiles{}, began: time.Now().Add(time.Hour)}).describeUsed(path, undecided)
		return f
	}
	replace := func() {
		check(os.WriteFile(path+".new", nil, 0o600))
		check(os.Truncate(path+".new", 5<<30))
		check(os.Chtimes(path+".new", date, date))
		check(os.Rename(path+".new", path))
	}
	replace()
	first, again := describe(), describe()
	if replace(); first.By != byInode || again.Digest != first.Digest || describe().Digest == first.Digest {
		t.Errorf("it was %v, then %v, and another of that size and date is %v", first, again, describe())
	}
}

func TestSavingNeedsLinux513(t *testing.T) {
	for release, want := range map[string]bool{"4.18.0-553.el8": false, "5.12.19": false, "5.13.0": true, "5.14.0-427.el9": true, "6.1.0": true, "": false} {
		if err := possibleOn("amd64", release); (err == nil) != want {
			t.Errorf("%q: %v", release, err)
		}
	}
}
