package filelist

import (
	"strings"
	"testing"
)

func TestADumpCountsNoReplicaTwice(t *testing.T) {
	at := func(path string) string {
		return "SITE\tdata\tf\t062c0215\t5\t2026-01-01 10:00:00\t" + path + "\t2026-01-02 10:00:00\tA\n"
	}
	if list, err := Read(strings.NewReader(at("disk/f") + at("/disk/f"))); err != nil || len(list.Files) != 1 {
		t.Errorf("under one path: %v, %v", list, err)
	}
	if list, err := Read(strings.NewReader(at("disk/f") + at("tape/f"))); err == nil || !strings.Contains(err.Error(), "data:f") {
		t.Errorf("under two: %v, %v", list, err)
	}
}

func TestATotalIsNotTakenForAFile(t *testing.T) {
	for size, refused := range map[string]bool{"3": true, "4": false} {
		if _, err := Read(strings.NewReader("a\t1\nb\t2\nTotal\t" + size)); (err != nil) != refused {
			t.Errorf("a Total of %s gave %v", size, err)
		}
	}
}
