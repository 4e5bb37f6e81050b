package watch

import "testing"

func TestIdleCoresOfOthersDoNotHideSaturation(t *testing.T) {
	const stat = `cpu  60 0 35 105 0 0 0 0 0 0
cpu0 0 0 0 100 0 0 0 0 0 0
cpu1 60 0 35 5 0 0 0 0 0 0
ctxt 1
`
	if busy, all := sumTicks(stat, func(core int) bool { return core == 1 }); busy != 95 || all != 100 {
		t.Errorf("%g of %g ticks were busy, want 95 of 100", busy, all)
	}
}
