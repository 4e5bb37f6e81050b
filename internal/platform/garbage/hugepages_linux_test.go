package garbage

import (
	"reflect"
	"testing"
)

func TestTheHeapsRangeHoldsWhatIsAllocatedAndNoCode(t *testing.T) {
	large := make([]byte, 200<<20)
	from, to := heapRange()
	if at := reflect.ValueOf(large).Pointer(); at < from || at+uintptr(len(large)) > to {
		t.Errorf("%x is outside %x to %x", at, from, to)
	}
	if code := reflect.ValueOf(heapRange).Pointer(); from <= code && code < to {
		t.Errorf("code lies within %x to %x", from, to)
	}
}
