package queue

import (
	"fmt"
	"testing"
)

func TestEachUserKeepsTheirNewestRefusals(t *testing.T) {
	m := newMember(t)
	refuse := func(user string, n int) {
		m.check(m.do(&Command{Kind: &Command_Refusal{&Refusal{User: user, Request: fmt.Append(nil, user, n), Message: "no"}}}).Err)
	}
	refuse("bob", 0)
	for n := range keptRefusals + 2 {
		refuse("ada", n)
	}
	for request, want := range map[string]string{"bob0": "no", "ada0": "", "ada1": "", "ada2": "no", fmt.Sprint("ada", keptRefusals+1): "no"} {
		if got, err := Refused(m.db, []byte(request)); err != nil || got.GetMessage() != want {
			t.Errorf("%s has the refusal %v: %v", request, got, err)
		}
	}
}
