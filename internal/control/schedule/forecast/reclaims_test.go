package forecast

import "testing"

func TestAMachinesLifeIsLearnedFromItsSitesReclaims(t *testing.T) {
	const assumed = 36_000
	r := Reclaims{Machines: 100}
	for now := 10.0; now < 3600; now += 10 {
		r.Update(now, assumed)
		r.Lose()
	}
	if life := r.Life(assumed); life < 900 || life > 1200 {
		t.Errorf("machines that last 1,000 s are taken to last %g", life)
	}
}
