package delivery

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestWhichDeliveriesAMoveLeavesBehind(t *testing.T) {
	directory := &api.Directory{
		Nodes: []*api.Node{{Name: "a", Role: api.Role_ROLE_STORE}, {Name: "b", Role: api.Role_ROLE_STORE}},
		Layout: &api.Layout{Destinations: []*api.Destination{{Name: "disk", Url: "/new", Stores: []string{"b"}}, {Name: "eos", Url: "https://eos"},
			{Name: "handed", Url: "/h", Stores: []string{"b"}}, {Name: "widened", Url: "/w", Stores: []string{"a", "b"}}, {Name: "narrowed", Url: "/n", Stores: []string{"b"}}}},
		FormerDestinations: []*api.Destination{{Name: "disk", Url: "/old"},
			{Name: "handed", Url: "/h", Stores: []string{"a"}}, {Name: "widened", Url: "/w", Stores: []string{"a"}}, {Name: "narrowed", Url: "/n"}},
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
		"the name is gone":          {&queue.Delivery{Destination: "gone", Url: "/gone", Claimed: true}, true},
		"refused its folder":        {&queue.Delivery{Destination: "narrowed", Url: "/n", Number: 1, Closed: true, Stopped: "taken"}, false},
		"other stores now":          {&queue.Delivery{Destination: "handed", Url: "/h"}, true},
		"read back since":           {&queue.Delivery{Destination: "handed", Url: "/h", Stores: []string{"b"}}, false},
		"more stores now":           {&queue.Delivery{Destination: "widened", Url: "/w"}, false},
		"once any store":            {&queue.Delivery{Destination: "narrowed", Url: "/n"}, true},
	} {
		if leftBehind(directory, c.d) != c.want {
			t.Errorf("%s: wanted %v", name, c.want)
		}
	}
}
