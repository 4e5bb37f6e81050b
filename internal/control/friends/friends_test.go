package friends

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.org/tess/api"
)

func named(archive []string, paths ...string) *Set {
	var all []*Candidate
	for i, p := range paths {
		all = append(all, &Candidate{File: &api.File{Id: uint64(1000 + i), Path: p}})
	}
	return Named(all, func(p string) bool { return slices.Contains(archive, p) || slices.Contains(paths, p) })
}

func TestLayoutsOfFriends(t *testing.T) {
	for _, c := range []struct{ input, friends, want string }{
		{"nano/a.root", "nn/a.root nn/b.root", "nn/a.root"},
		{"tt/nano/a.root", "tt/nn/a.npy tt/nn/b.npy", "tt/nn/a.npy"},
		{"tt/a.root", "tt/a_friend.root tt/b_friend.root", "tt/a_friend.root"},
		{"store/mc/tt/0001/a.root", "nn/tt/0000/a.root nn/tt/0001/a.root", "nn/tt/0001/a.root"},
		{"store/mc/tt/0001/a.root", "a.root b.root", "a.root"},
		{"nano/a_1.root", "nn/a_1.root nn/b_1.root", "nn/a_1.root"},
		{"nano/a.root", "nn/a_1.root nn/b_1.root", ""},
		{"nano/a1.root", "nn/a10.root nn/a11.root", ""},
	} {
		got, err := named([]string{c.input}, strings.Fields(c.friends)...).Pair(&api.File{Id: 1, Path: c.input}, nil)
		if got.GetPath() != c.want || err != nil && !strings.Contains(err.Error(), c.input) {
			t.Errorf("%+v gives %q, %v", c, got.GetPath(), err)
		}
	}
}

func TestWhicheverFriendsAreMissingNoneIsTakenForAnother(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := rapid.SampledFrom([]string{"nn/%s/%d/f%d.root", "user/ada/nn/%s/%d/f%d_nn.root", "nn/%s/%d/v2/f%d.npy", "nn/%[2]d/%[1]s/f%[3]d.root"}).Draw(t, "layout")
		var archive, own []string
		for i := range 12 {
			parts := []any{[]string{"tt", "wj", "zj"}[i/4], 2017 + i/2%2, i % 2}
			archive, own = append(archive, fmt.Sprintf("data/%s/%d/f%d.root", parts...)), append(own, fmt.Sprintf(layout, parts...))
		}
		there := rapid.SliceOfNDistinct(rapid.SampledFrom(own), 1, 12, rapid.ID).Draw(t, "friends")
		i := rapid.IntRange(0, 11).Draw(t, "input")
		got, err := named(archive, there...).Pair(&api.File{Id: uint64(i), Path: archive[i]}, nil)
		sure := !strings.ContainsAny(layout, "v[") // the others pair only where all friends are in one folder
		if sure && slices.Contains(there, own[i]) != (err == nil) || err == nil && got.GetPath() != own[i] {
			t.Fatalf("%s gets %q, %v", archive[i], got.GetPath(), err)
		}
	})
}

func TestAFriendThatFitsAnotherFileBetterIsNotTaken(t *testing.T) {
	for _, c := range []struct{ owner, other, friend string }{
		{"mc/tt/NANO/0000/a.root", "mc/wj/NANO/0000/a.root", "nn/tt/a.root"},
		{"mc/tt/a.root", "mc/wj/a.root", "nn/tt/v2/a.npy"},
		{"mc/a_up.root", "mc/a.root", "nn/a_up.npy"},
		{"mc/a-ext.root", "mc/a.root", "nn/a-ext_scores.root"},
		{"mc/a_up.root", "mc/a.root", "mc/a_up.npy"},
	} {
		archive := []string{c.owner, c.other, "nn/tt/a.root"} // with friends of an earlier version
		for _, input := range archive[:2] {
			_, err := named(archive, c.friend).Pair(&api.File{Id: 1, Path: input}, nil)
			if (err == nil) != (input == c.owner) || err != nil && !strings.Contains(err.Error(), c.owner) {
				t.Errorf("%s for %s: %v", c.friend, input, err)
			}
		}
	}
}

func TestTwoInputsNeverShareAFriend(t *testing.T) {
	set := named(nil, "nn/a.root")
	for id, path := range []string{"tt/a.root", "wj/a.root"} {
		if _, err := set.Pair(&api.File{Id: uint64(id), Path: path}, nil); (err == nil) != (id == 0) {
			t.Errorf("%s: %v", path, err)
		}
	}
}
