package userapi

import (
	"slices"
	"testing"
)

func TestOneUsersStartsLeaveOthersAPlaceAndATurn(t *testing.T) {
	q := newStartQueue()
	expect := func(want ...uint64) {
		t.Helper()
		var got []uint64
		for task, ok := q.take(); ok; task, ok = q.take() {
			got = append(got, task)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%v were started, want %v", got, want)
		}
	}
	for task := range uint64(9) {
		q.add("ada", task)
	}
	expect(0, 1, 2, 3)
	for task := range uint64(9) {
		q.add("bob", 10+task)
	}
	expect(10, 11, 12, 13)
	q.add("eve", 20)
	expect()
	q.finish(0)
	expect(4)
	q.finish(1)
	expect(20)
	q.finish(20)
	expect(5)
}
