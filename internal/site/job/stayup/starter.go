package stayup

import (
	"context"
	"encoding/json"
	"strings"
	"time"
)

// A starter is a resident that forks programs, so that what they all do first is done once. It outlives tasks, but never sees
// their code or data. It uses the same two pipes, and is in one of three states:
//
//	idle     It has asked with the line "+". Its sandbox is then emptied and filled as for any start, and it is sent an order:
//	         a line of JSON with the program's "args", the variables that differ in "env", and whether it "stays" up.
//	running  Its fork is a program that does not stay up. When that has succeeded, the starter is idle again.
//	serving  Its fork stays up, and asks for steps itself. It ends at an empty line, and then the starter is idle again.
//
// If a fork ends in any other way, the starter ends as that did. It also ends, with success, if a fork has left a process.
// So the invariant is that an idle starter is the only process in its sandbox, and every failure looks as it would without one.

// idle is the line with which a starter asks.
const idle = "+"

// retireTime is how long a fork may take to end.
const retireTime = time.Second

// An Order is for a program that a starter is to fork.
type Order struct {
	Args  []string          `json:"args"`
	Env   map[string]string `json:"env"`
	Stays bool              `json:"stays"`
	// Room is the disk that the program may use, if its slot may be held. The starter may then keep data there for later ones.
	Room int64 `json:"room"`
}

// Line is what the starter is sent.
func (o Order) Line() string {
	line, _ := json.Marshal(o) // which cannot fail for texts
	return string(line)
}

// AsStarter says that a resident which has just been started is one.
func (r *Resident) AsStarter() { r.starter, r.Began = true, map[string]bool{} }

// Serves reports whether there is a program that takes steps.
func (r *Resident) Serves() bool { return r.Up() && r.Program != "" }

// Fork has an idle starter's next step go to a new program that stays up. Each step will have a further line for each of values.
func (r *Resident) Fork(program string, o Order, values []string) {
	r.Program, r.values = program, strings.Join(values, " ")
	o.Stays, o.Env["TESS_VALUES"] = true, r.values
	r.order = o.Line()
}

// Retire ends the program that takes steps, if there is one. That leaves an idle starter, or else nothing.
func (r *Resident) Retire() {
	if r.Serves() && r.starter && r.waiting {
		ctx, cancel := context.WithTimeout(context.Background(), retireTime)
		defer cancel()
		r.RunUntil(time.Time{})
		_, _ = r.give(ctx, "", nil) // what it asks next tells
		r.Program = ""
		r.KeepReading(nil)
	}
	if !r.Up() || !r.starter || !r.waiting || r.request != idle {
		r.Stop()
	}
}
