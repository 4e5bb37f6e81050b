package matchmaker

import "testing"

func TestTimeInOfficeDoesNotGoByTheWallClock(t *testing.T) {
	o := new(overview)
	o.lead()
	if since := o.tookOffice(); since.String() == since.Round(0).String() {
		t.Errorf("%v has no monotonic reading", since)
	}
}
