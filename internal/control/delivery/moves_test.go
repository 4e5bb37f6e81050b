package delivery

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestWhichDeliveriesAMoveLeavesBehind(t *testing.T) {
	directory := &api.Directory{
		Nodes:              []*api.Node{{Name: "a", Role: api.Role_ROLE_STORE}, {Name: "b", Role: api.Role_ROLE_STORE}},
		Layout:             &api.Layout{Destinations: []*api.Destination{{Name: "disk", Url: "/new", Stores: []string{"b"}}, {Name: "eos", Url: "https://eos"}}},
		FormerDestinations: []*api.Destination{{Name: "disk", Url: "/old"}},
	}
	for name, c := range map[string]struct {
		d    *queue.Delivery
		want bool
	}{
		"at the present url":        {&queue.Delivery{Destination: "disk", Url: "/new"}, false},
		"at a former one":           {&queue.Delivery{Destination: "disk", Url: "/old"}, true},
		"one of its stores is left": {&queue.Delivery{Destination: "disk", Url: "/new", Stores: []string{"a", "b"}}, false},
		"none is":                   {&queue.Delivery{Destination: "disk", Url: "/new", Stores: []string{"a"}}, true},
		"not begun":                 {&queue.Delivery{Destination: "disk"}, false},
		"unknown, with a move":      {&queue.Delivery{Destination: "disk", Claimed: true}, true},
		"unknown, with none":        {&queue.Delivery{Destination: "eos", Claimed: true}, false},
	} {
		if leftBehind(directory, c.d) != c.want {
			t.Errorf("%s: wanted %v", name, c.want)
		}
	}
}
