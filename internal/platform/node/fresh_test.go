package node

import "testing"

// Bug 4900.
func TestWhoeverNeedsAFreshDirectoryEndsTheHeldCallAndNoOther(t *testing.T) {
	var p polls
	cuts := 0
	cut := func() { cuts++ }
	held, _ := p.begin(cut)
	first := p.next()
	if p.next(); cuts != 1 {
		t.Fatalf("the held call was cut short %d times", cuts)
	}
	p.answer(held)
	prompt, wanted := p.begin(cut)
	second := p.next()
	if !wanted || cuts != 1 {
		t.Fatalf("the next call is wanted: %v; %d calls were cut short", wanted, cuts)
	}
	answered := func(c <-chan struct{}) bool {
		select {
		case <-c:
			return true
		default:
			return false
		}
	}
	if answered(first) {
		t.Error("a call from before the question answered it")
	}
	if p.answer(prompt); !answered(first) || answered(second) {
		t.Error("the next call must answer the first question alone")
	}
}
