package ration

import (
	"fmt"
	"slices"
	"testing"
)

// Every job that may run commits before the next look at the stores.
func TestUsersStopLargestFirstAndLeaveRoomForANewcomer(t *testing.T) {
	const capacity = 1_000_000_000
	for _, users := range [][]User{
		{{PerJob: 1e6}},
		{{PerJob: 1e6, Stored: 6e8}, {PerJob: 1e5}},
		{{PerJob: 3e6, Stored: 5e8}, {PerJob: 1e6, Stored: 1e8}, {PerJob: 1e4}},
	} {
		room := Room(capacity)
		for _, u := range users {
			room -= Room(u.Stored)
		}
		for i := range users {
			users[i].Name, users[i].Unended = fmt.Sprint(i), 1e9
		}
		for grown := true; grown; {
			jobs, before := room.Share(users), slices.Clone(users)
			grown = false
			for i, u := range before {
				bytes := int64(min(jobs[u.Name], 100)) * u.PerJob
				users[i].Stored, room, grown = u.Stored+bytes, room-Room(bytes), grown || bytes > 0
				if bytes == 0 && slices.ContainsFunc(before, func(other User) bool { return other.Stored > u.Stored && jobs[other.Name] > 0 }) {
					t.Fatalf("%s is held before a larger user: %+v", u.Name, before)
				}
			}
		}
		if last := users[len(users)-1]; room < Room(last.Stored/(Multiple+1)) || room > capacity/20 {
			t.Errorf("%+v leave %d bytes", users, room)
		}
		if most := room.Share([]User{{PerJob: 1000, Stored: 1000, Unended: 20}}); len(most) > 0 {
			t.Errorf("a small user may run only %v jobs", most)
		}
	}
}

func TestWorkThatFitsIsNotSlowed(t *testing.T) {
	if most := Room(1e12).Share([]User{{Stored: 1e12, PerJob: 1e9, Unended: 700}}); len(most) > 0 {
		t.Errorf("700 GB of outputs fit, and only %v jobs may run", most)
	}
}

func TestAReportThatLagsLetsNoMoreIn(t *testing.T) {
	const capacity, lag = 1000, 3
	var gauge Gauge
	history := make([]int64, lag+1) // what was stored at each turn
	for now := range 20 {
		stored := history[len(history)-1]
		room := gauge.Room(float64(now), lag, capacity-history[len(history)-1-lag], stored)
		jobs := room.Share([]User{{Stored: stored, PerJob: 1, Unended: 1e6}})[""]
		history = append(history, stored+int64(min(jobs, 300)))
	}
	if stored := history[len(history)-1]; stored < 940 || stored > 951 {
		t.Errorf("one user has stored %d of %d", stored, capacity)
	}
}

func TestOneLargeOutputHoldsOnlyTasksOfItsLike(t *testing.T) {
	for largest, want := range map[int64]int{0: 1, 100: 1, 36e6: 0} {
		if got, limited := Room(18e6).Share([]User{{Stored: 36e6, PerJob: 36e6, Largest: largest, Unended: 5}})[""]; !limited || got != want {
			t.Errorf("with an open task whose outputs have %d bytes, the user is limited: %t, to %d jobs", largest, limited, got)
		}
	}
}
