package pilot

import "time"

// SetAlarm replaces the timer with which p gives itself notice of its known end.
func (p *Pilot) SetAlarm(alarm func(time.Duration, func()) *time.Timer) { p.alarm = alarm }
