package matchmaker

import (
	"errors"
	"fmt"
	"strings"

	"example.org/tess/internal/control/replica"
)

// noLeader says whom an election lacks, as far as this member knows, and what an admin can do.
func noLeader(s replica.Status) error {
	var missing, names []string
	voters, answering, emptied, restarted := 0, 0, 0, false
	for _, m := range s.Members {
		if m.Voter {
			voters++
		}
		switch {
		case m.Silent:
			missing, names = append(missing, m.Name+" at "+m.Address), append(names, m.Name)
		case m.Voter:
			answering++
			if m.Empty {
				emptied++
			}
			restarted = restarted || m.Behind
		}
	}
	const none = "the matchmakers have no leader"
	silent := strings.Join(missing, " and ")
	switch {
	case s.Barred:
		return errors.New("this matchmaker takes no part, because " + s.Waiting)
	case 2*emptied > voters:
		return fmt.Errorf("%s: %d of the %d have lost their state, or set it aside as damaged. An admin must stop the one that `tess admin quorum` shows with the highest APPLIED, "+
			"run `tess admin backup FILE --dir` on its folder, and restore that with `tess admin restore`", none, emptied, voters)
	case len(missing) == 0:
		return errors.New(none + " at the moment; an admin can see why with `tess admin quorum`")
	case 2*answering <= voters:
		return fmt.Errorf("%s: it takes %d of the %d to elect one, and there is no answer from %s. An admin must start what is missing "+
			"(`tess admin quorum` shows each) or, if those disks are gone, restore a backup with `tess admin restore`", none, voters/2+1, voters, silent)
	case restarted:
		return fmt.Errorf("%s: after a restart they wait to hear from all, or from the stores, and there is no answer from %s. An admin must start what is missing "+
			"or, if it will not come back, run `tess admin quorum lost %s`", none, silent, strings.Join(names, "` and `tess admin quorum lost "))
	}
	return fmt.Errorf("%s at the moment, and there is no answer from %s; an admin can see more with `tess admin quorum`", none, silent)
}
