package queue

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

// dead says which of some objects a store would refuse after reading tombstones.
func dead(objects, tombstones []string) map[string]bool {
	kept, result := []string(nil), map[string]bool{}
	for _, t := range tombstones {
		if prefix, ok := strings.CutPrefix(t, api.Revival); ok {
			kept = slices.DeleteFunc(kept, func(k string) bool { return strings.HasPrefix(k, prefix) })
		} else {
			kept = append(kept, t)
		}
	}
	for _, o := range objects {
		result[o] = slices.ContainsFunc(kept, func(k string) bool { return strings.HasPrefix(o, k) })
	}
	return result
}

func TestTrimmingChangesNoStoresResultAndLeavesOneTombstoneATask(t *testing.T) {
	m, random := newMember(t), rand.New(rand.NewPCG(1, 2))
	var all, objects []string
	log := func(prefix string) {
		all = append(all, prefix)
		m.check(m.db.Set(tombstoneKeys().U64(uint64(len(all))), []byte(prefix), nil))
	}
	trim := func() {
		numbers, err := CoveredTombstones(m.db)
		m.check(err)
		m.do(&Command{Kind: &Command_TrimTombstones{&TrimTombstones{Numbers: numbers}}})
	}
	tasks := []uint64{1, 2, 11, 12}
	for range 200 {
		task := tasks[random.IntN(len(tasks))]
		object := api.AttemptObject(&api.AttemptID{Task: task, Job: random.Uint32N(5), Attempt: random.Uint32N(5)})
		objects = append(objects, object)
		switch random.IntN(20) {
		case 0:
			log(api.TaskObjects(task))
		case 1:
			log(api.Revival + api.TaskObjects(task))
		default:
			log(object)
		}
	}
	trim()
	for read := range all {
		rest, err := Tombstones(m.db, uint64(read), len(all))
		m.check(err)
		if !maps.Equal(dead(objects, slices.Concat(all[:read], rest.GetPrefixes())), dead(objects, all)) {
			t.Fatalf("a store that had read %d tombstones ends differently", read)
		}
	}
	for _, task := range tasks {
		log(api.TaskObjects(task))
	}
	trim()
	if left := slices.Compact(slices.Sorted(slices.Values(m.tombstones()))); fmt.Sprint(left) != "[task/1/ task/11/ task/12/ task/2/]" {
		t.Errorf("with every task removed, these are left: %v", left)
	}
}
