package dispatch

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

func TestAPieceIsPlannedWithItsOwnFriendsAndAllCommonFiles(t *testing.T) {
	for stream, room := range map[bool]int64{false: 20 + 3 + 4 + 500, true: 500} {
		info := &queue.Info{
			Spec: &api.TaskSpec{Program: &api.Program{Command: []string{"{input}"}, Stream: stream}},
			With: []*queue.Common{{Files: []uint64{9}, Sizes: []int64{500}}},
		}
		j := queue.NewJob(info, &queue.Plan{Files: []uint64{1, 2}, Sizes: []int64{10, 20}, Friends: []uint64{11, 12, 21, 22}, FriendSizes: []int64{1, 2, 3, 4}}, nil)
		j.Task = &queue.Header{Info: info}
		want := []schedule.Input{{File: 2, Size: 20, First: 1, End: 2}, {File: 21, Size: 3, First: 1, End: 2}, {File: 22, Size: 4, First: 1, End: 2}, {File: 9, Size: 500, End: 2}}
		if u := unit(1, j.Piece(1, 2)); !slices.Equal(u.Inputs, want) || u.Room != room {
			t.Errorf("the piece has %v and room for %d, want %v and %d", u.Inputs, u.Room, want, room)
		}
	}
}
