package api

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestAStrayByteKeepsNoMessageFromBeingSent(t *testing.T) {
	for _, with := range []func(string) proto.Message{
		func(s string) proto.Message {
			return &NodeStatus{Problems: []string{"é", s}, SavesRestOn: map[string]string{"a": s}}
		},
		func(s string) proto.Message { return &TellRequest{Unavailable: []*Unavailable{{File: 1, Reason: s}}} },
	} {
		given := with("caf\xe9")
		if got := Sendable(given); !proto.Equal(got, with("caf?")) || !proto.Equal(given, with("caf\xe9")) {
			t.Errorf("%v became %v", given, got)
		}
	}
	if got := Clip("caf\xe9"); got != "caf?" {
		t.Errorf("short words are clipped to %q", got)
	}
}
