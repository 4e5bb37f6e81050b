package schedule

import "testing"

// Bug 6910. A cache spends a page on each file.
func TestAJobOfMoreTinyFilesThanACacheHasPagesForIsNotStaged(t *testing.T) {
	for files, staged := range map[int]bool{500: true, 1000: false, 1500: false} {
		g := newRig(t, Config{Links: links()})
		g.hold("a")
		g.SetTraffic("a", Traffic{Capacity: 3500 << 10})
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		var j Job
		for i := range files {
			j.Inputs = append(j.Inputs, Input{File: uint64(i + 1), Size: 1 << 10, End: 1})
		}
		g.submit(Task{User: "u"}, j)
		if bound := g.pass(2); len(g.ordered("a")) > 0 != staged || !staged && len(bound) != 1 {
			t.Errorf("of %d files, %d are ordered, and %v is bound", files, len(g.ordered("a")), bound)
		}
	}
}
