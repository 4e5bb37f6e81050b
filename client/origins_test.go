package client

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// view notes under name the text of each file that a program finds at local.
func view(into map[string]string, local, name string) {
	if text, err := os.ReadFile(local); err == nil {
		into[name] = string(text)
	}
	children, _ := os.ReadDir(local)
	for _, child := range children {
		view(into, local+"/"+child.Name(), path.Join(name, child.Name()))
	}
}

func TestAfterARetryJobsSeeWhatANewSubmissionWouldShowThem(t *testing.T) {
	folders := []string{"a", "a/s", "a/s/u", "a/t", "b", "b/s", "c"}
	retried := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		t.Chdir(t.TempDir())
		for _, folder := range folders {
			writeLocal(t, folder+"/x", folder)
		}
		story := ""
		for i := range 3 {
			at := pick(folders...)
			to, _ := filepath.Rel(at, pick(folders...)+pick("", "/x"))
			story += fmt.Sprintf(" %s/l%d>%s", at, i, to)
		}
		writeLocal(t, story, "")
		roots := filesOf(pick("a", ".", "a/.", "a/s", "a/t a/s/u") + " " + pick("c", "n=b/s", "f=a/s/x", "b"))
		first, err := gather(roots, "")
		if err != nil || hasLoop(".", 0) {
			continue
		}
		sent := stored(t, first, asItIs)
		changed := pick(folders...) + pick("/x", "/new")
		writeLocal(t, changed, "changed")
		typed := pick(changed, path.Dir(changed), strings.Split(changed, "/")[0])
		story += fmt.Sprint(" ", roots, " ", changed, " ", typed)
		if r, _ := newResending(sent, nil, nil); len(r.origins.within(physical(typed)))+len(r.origins.names(physical(typed))) == 0 {
			continue // it would go by name
		}
		r, err := newResending(sent, nil, filesOf(typed))
		var second *attachments
		if err == nil {
			second, err = r.gather("")
		}
		if err != nil {
			if !strings.Contains(err.Error(), "--send-as") {
				t.Errorf("%s: %v", story, err)
			}
			continue
		}
		retried++
		want, got, job := map[string]string{}, map[string]string{}, t.TempDir()
		for name, e := range stored(t, second, asItIs).loose {
			if e.IsFile() {
				writeLocal(t, job+"/"+name, string(e.Data))
			} else if e.GetTarget() != nil {
				writeLocal(t, job+"/"+name+">"+string(e.GetTarget()), "")
			}
		}
		for _, root := range roots {
			view(want, root.Path, root.name())
		}
		view(got, job, ".")
		maps.DeleteFunc(got, func(name, _ string) bool { return want[name] == "" }) // what is new beside them
		if !maps.Equal(got, want) {
			t.Errorf("%s:\n got %v\nwant %v", story, got, want)
		}
	}
	if retried < 50 {
		t.Errorf("only %d stories came to a retry", retried)
	}
}

func hasLoop(local string, depth int) bool {
	children, _ := os.ReadDir(local)
	for _, child := range children {
		if depth > 12 || hasLoop(local+"/"+child.Name(), depth+1) {
			return true
		}
	}
	return false
}
