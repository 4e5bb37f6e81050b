package condor

import (
	"os"
	"slices"
	"testing"
)

func TestMatchingListsTheFolderThatDotDotLeadsTo(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, map[string]string{"far/run/x": "", "far/data/a": "", "far/data/b": "", "data/a": ""})
	if err := os.Symlink("far/run", dir+"/run"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ in, pattern, folder string }{
		{"/run", "../data/*", "../data/"}, {"", "run/../d*/?", "run/../data/"}, {"", dir + "/r*/../data/*", dir + "/run/../data/"},
	} {
		if got, err := (&parser{dir: dir + c.in}).glob(c.pattern); err != nil || !slices.Equal(got, []string{c.folder + "a", c.folder + "b"}) {
			t.Errorf("%s: %q, %v", c.pattern, got, err)
		}
	}
}

func TestValuesThatNoJobSeesRefuseNothing(t *testing.T) {
	const two = "\nexecutable = a\nqueue\nexecutable = b\nqueue"
	for text, refused := range map[string]bool{
		"n = x\nlog = $(Cluster).$(n)" + two: false,
		"log = $(Year)" + two:                false,
		"batch_name = b$(Cluster)" + two:     false,
		"executable = a\nlog = l\nbatch_name = b\nqueue\nlog =\nbatch_name =\nqueue": false,
		"log = $(Cluster)\noutput = $(Cluster)" + two:                                true,
	} {
		if _, _, err := read(t, text, nil); (err != nil) != refused {
			t.Errorf("%q: %v", text, err)
		}
	}
}
