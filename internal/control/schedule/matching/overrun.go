package matching

import "example.org/tess/internal/control/schedule/state"

// Small and short tasks go first on a forecast, which for a new task may be wrong by any factor. So what their jobs take beyond it is
// counted too, and once that has used up their user's allowance, the user's other jobs wait their turn.

// small is the most core-seconds that an express task may be expected to take.
func (m *Matcher) small() float64 { return max(4, m.Capacity/250) * m.Length }

func (m *Matcher) allowedOverrun() float64 { return 2 * max(m.small(), m.Config.Lease) }

func (m *Matcher) overrun(u *state.User) float64 {
	return max(0, u.Overrun-(m.Now-u.OverrunAt)*m.Capacity/100)
}

func (m *Matcher) overdrawn(u *state.User) bool { return m.overrun(u) > m.allowedOverrun() }

// ChargeOverrun counts what v has taken since the last call, if it went first. The debt is bounded, so that one wrong forecast is soon forgiven.
func (m *Matcher) ChargeOverrun(v *state.Run) {
	const leeway = 4 // times its forecast
	j, u := v.Job, v.Job.Task.Owner
	if over := m.Now - v.Started - v.Stalled - leeway*float64(j.Length); over > v.Overrun && (j.Express || j.Task.Short) {
		u.Overrun, u.OverrunAt = min(m.overrun(u)+(over-v.Overrun)*float64(j.Need.Cores), 2*m.allowedOverrun()), m.Now
		v.Overrun = over
	}
}
