package delivery

import (
	"io/fs"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

func TestATopIsMarkedOnlyIfTheStoresAgreeOnIt(t *testing.T) {
	// Each letter is what one store has at the path: an empty folder, another, a used one, a marked one, or none; ? is silent. The first would mark its own.
	for _, c := range []struct {
		sees        string
		alone, want bool
	}{
		{"eee", false, true}, {"eea", false, true}, {"e--", true, true}, {"uea", true, true},
		{"eaa", false, false}, {"eaa", true, false}, {"eu", true, false}, {"uee", false, false}, {"eem", false, false},
		{"e?", false, false}, {"e?", true, true}, {"u?", false, true}, {"ee?", false, true},
	} {
		folders := map[byte]*api.TopView{'e': {}, 'a': {}, 'u': {Used: true}, 'm': {WasMarked: true}}
		to, marked := &api.Destination{}, false
		if c.alone {
			to.Stores = []string{"0"}
		}
		err := survey(to, false, "0", []string{"1", "2"}[:len(c.sees)-1], func(store string, step api.Survey_Step) (*api.TopView, error) {
			folder := folders[c.sees[store[0]-'0']]
			if c.sees[store[0]-'0'] == '?' {
				return nil, errUnheard
			} else if folder == nil {
				return nil, fs.ErrNotExist
			} else if step != api.Survey_STEP_LOOK {
				folder.Probed, marked = step == api.Survey_STEP_PUT, step == api.Survey_STEP_CONFIRM
			}
			return proto.CloneOf(folder), nil
		})
		if marked != c.want || (err == nil) != c.want || folders[c.sees[0]].GetProbed() {
			t.Errorf("%+v: marked is %t, with %v", c, marked, err)
		}
	}
}

func TestAStoreHasNoSayOnAPathThatIsAnotherDestinationForIt(t *testing.T) {
	to := &api.Destination{Url: "/results", Stores: []string{"1"}}
	for other, want := range map[*api.Destination]bool{
		{Url: "/results/", Stores: []string{"0"}}:     true,
		{Url: "/results", Stores: []string{"0", "1"}}: false,
		{Url: "/results"}:                        false,
		{Url: "/results", Stores: []string{"2"}}: false,
		{Url: "/other", Stores: []string{"0"}}:   false,
	} {
		if got := hasAnotherThere(&api.Layout{Destinations: []*api.Destination{to, other}}, to, "0"); got != want {
			t.Errorf("beside %v: %t", other, got)
		}
	}
}
