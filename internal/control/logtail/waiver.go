package logtail

// A small group counts two zones so that it can start while one is silent. When it is down to its last store outside one zone,
// it logs that any two stores will do, and acts on that once two zones have the entry. A disk from before the entry then hears
// of it at its start, and one from after it waits for all the stores but one.

// waive returns the command, if any, by which the log is to say whether zones count.
// A waiver must have been needed for patience calls in a row, since a machine that reboots may stop a store just before the leader.
func (o *office) waive(committed uint64, patience int) *Command {
	if !o.inOffice() || o.doubted && o.count(func(s *store) bool { return !s.fenced }) > 1 {
		return nil
	}
	wanted := o.spreads && o.needsWaiver()
	if !wanted || !o.ledger.GetAnywhere() {
		o.waived, o.bequeathed = 0, false
	} else if o.waived == 0 {
		o.waived = committed
	}
	if o.fragileFor++; !wanted {
		o.fragileFor = 0
	}
	if o.waives() && o.ledger.GetWaivedBy() != o.self.Run {
		return &Command{Kind: &Command_WaivedBy{o.self.Run}}
	}
	if wanted == o.ledger.GetAnywhere() || wanted && o.fragileFor <= patience {
		return nil
	}
	return &Command{Kind: &Command_Anywhere{wanted}}
}

// waives reports whether any two stores will do.
func (o *office) waives() bool { return o.bequeathed || o.waived > 0 && o.held >= o.waived }

// needsWaiver reports whether the loss of one more store could leave only one zone. It never gives up a start
// that zones would allow, whichever of the silent stores return: no two of those share a zone.
func (o *office) needsWaiver() bool {
	up, down, largest := map[string]int{}, map[string]int{}, 0
	for _, s := range o.stores {
		if s.trouble == nil {
			up[s.zone]++
			largest = max(largest, up[s.zone])
		} else {
			down[s.zone]++
		}
	}
	working := o.count(func(s *store) bool { return s.trouble == nil })
	if len(up) < 2 { // it is too late for one, and too early to end one
		return o.ledger.GetAnywhere()
	}
	return largest > 1 && working == largest+1 && len(down) == len(o.stores)-working
}
